"""Models the cube builds of one production shard. See ../cube-compaction.md."""
import functools, math

RATE, DAY, LATE_SHARE, LARGE_SHARE = 29_000, 86_400, 0.02, 0.3
EVENTS = [139e3, 8.3e6, 125e6, 500e6]
# Rows of the largest advertiser's rollups at those event counts.
DASHBOARD = [[4005, 4016, 4016, 4016], [25822, 132427, 158945, 158986],
             [54013, 626804, 1.93e6, 2.7e6], [64913, 1.55e6, 8.6e6, 15.2e6]]
AD_HOC = [[72300, 1.35e6, 6.24e6, 11.9e6], [102636, 3.05e6, 20e6, 46.3e6],
          [95806, 3.17e6, 26.5e6, 72.1e6], [131995, 6.59e6, 78.2e6, 264.7e6]]


def interpolate_rows(sizes, events):
    index = min(2, max(0, sum(events > bound for bound in EVENTS) - 1))
    slope = math.log(sizes[index + 1] / sizes[index]) / math.log(EVENTS[index + 1] / EVENTS[index])
    return min(events, sizes[index] * (events / EVENTS[index]) ** slope)


@functools.cache
def compute_query_costs(rows, kind):
    """Returns the cube rows that a dashboard and an ad hoc query read. A raw row counts twice."""
    events = rows * LARGE_SHARE
    has_base = kind != "raw" and events >= 2.1e6
    fallback = interpolate_rows(AD_HOC[-1], events) if has_base else 2 * events
    limit = 0 if kind == "raw" else events * (0.3 if kind == "day" and has_base else 0.1)
    sizes = [[interpolate_rows(table, events) for table in mix] for mix in (DASHBOARD, AD_HOC)]

    def compute_cost(size):
        # The budget includes a rollup surely at half of limit, and never at 1.5 times limit.
        probability = min(1, max(0, 1.5 - size / limit)) if limit else 0
        return probability * size + (1 - probability) * fallback

    return [sum(map(compute_cost, mix)) / 4 for mix in sizes]


def compute_build_micros(rows):
    return 1.5 if rows > RATE * DAY / 2 else min(0.8, max(0.3, 0.3 + 0.12 * math.log(rows / 4e6)))


def run_policy(name, periods, builds_at_midnight, rewrites=True):
    """periods has the seconds of traffic in a partition of each tier."""
    totals, worst, partition_count, sample_count = [0, 0], 0, 0, 0
    closed = compute_query_costs(RATE * DAY, "day")

    def list_partitions(seconds):
        partitions = []
        for period in reversed(periods):
            partitions += [(period * RATE, "tier")] * (seconds // period)
            seconds %= period
        return partitions, seconds

    late = [(RATE * DAY * LATE_SHARE / 8, "day")] * 3 + [(5e5, "tier")] * 4
    ended = ([(RATE * DAY, "day")] if builds_at_midnight else list_partitions(DAY)[0]) + late
    for now in range(7, DAY, 97):
        today, raw_seconds = list_partitions(now)
        weighted = [(p, 1) for p in today + [((raw_seconds + 5) * RATE, "raw")]]
        weighted += [(p, 2 - now / DAY) for p in ended]
        ratios = [sum(compute_query_costs(*p)[mix] * weight for p, weight in weighted) / 2 / closed[mix]
                  for mix in (0, 1)]
        totals = [total + ratio for total, ratio in zip(totals, ratios)]
        worst = max(worst, ratios[0])
        partition_count += sum(weight for _, weight in weighted)
        sample_count += 1
    builds = [(DAY // period * period / DAY, period * RATE) for period in periods]
    builds += [(1, RATE * DAY)] * (1 + builds_at_midnight)
    micros = sum(share * compute_build_micros(rows) for share, rows in builds) + 0.24 * rewrites
    print(f"| {name} | {'Yes' if builds_at_midnight else 'No'} | {sum(s for s, _ in builds):.1f} | {micros:.1f} "
          f"| {partition_count / sample_count:.0f} | {totals[0] / sample_count:.1f}, {worst:.1f} "
          f"| {totals[1] / sample_count:.1f} |")


for midnight in (False, True):
    run_policy("1 min, 5 min", [60, 300], midnight)
    for factor in (4, 8):
        run_policy(f"1 min, 5 min, then times {factor}",
                   [60] + [300 * factor**n for n in range(5) if 300 * factor**n < DAY], midnight)
    for factor in (16, 32):
        run_policy(f"1 min, 5 min, {5 * factor} min", [60, 300, 300 * factor], midnight)
    run_policy("Flush each 1 min, 5 min, 80 min", [60, 300, 4800], midnight, False)
    run_policy("Flush each 5 min, 80 min", [300, 4800], midnight, False)
