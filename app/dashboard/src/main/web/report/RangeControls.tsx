import { DateTime } from "luxon";
import type { ReactNode } from "react";
import { useReportView } from "./context";
import { DEFAULT_PRESET, getNextBucket, PRESETS, serializeRange } from "./ranges";

const TIME_ZONES = ["UTC", ...Intl.supportedValuesOf("timeZone")];
const MIN_YEAR = 2000;

function DateInput({
  label,
  date,
  onChange,
}: {
  label: string;
  date: DateTime;
  onChange: (day: DateTime) => void;
}): ReactNode {
  // The input is uncontrolled while it has focus, so that a partly typed year is not reverted.
  const showDate = (input: HTMLInputElement | null): void => {
    if (input && document.activeElement !== input) input.value = date.toISODate() ?? "";
  };
  return (
    <label>
      {label}
      <input
        type="date"
        ref={showDate}
        onBlur={(event) => showDate(event.target)}
        onChange={(event) => {
          const day = DateTime.fromISO(event.target.value, { zone: date.zone });
          if (day.year >= MIN_YEAR) onChange(day);
        }}
      />
    </label>
  );
}

export function RangeControls(): ReactNode {
  const { state, range, zone, updateState } = useReportView();
  const preset = state.range || DEFAULT_PRESET;
  const isCustom = !PRESETS.has(preset);
  const setRange = (from: DateTime, to: DateTime, changedDay: DateTime): void =>
    updateState({
      range: serializeRange(
        from < to ? { from, to } : { from: changedDay, to: getNextBucket(changedDay, "day") },
      ),
    });
  const setZone = (newZone: string): void => {
    const moveTime = (time: DateTime): DateTime => time.setZone(newZone, { keepLocalTime: true });
    updateState({
      zone: newZone,
      range: isCustom
        ? serializeRange({ from: moveTime(range.from), to: moveTime(range.to) })
        : state.range,
    });
  };
  return (
    <>
      <label>
        Dates
        <select
          value={isCustom ? "custom" : preset}
          onChange={(event) => updateState({ range: event.target.value })}
        >
          {[...PRESETS].map(([name, { label }]) => (
            <option key={name} value={name}>
              {label}
            </option>
          ))}
          <option value="custom" disabled>
            {isCustom && range.from.hasSame(range.to, "day")
              ? `${range.from.toFormat("HH:mm")} to ${range.to.toFormat("HH:mm")}`
              : "Custom"}
          </option>
        </select>
      </label>
      <DateInput label="From" date={range.from} onChange={(day) => setRange(day, range.to, day)} />
      <DateInput
        label="Through"
        date={range.to.minus(1)}
        onChange={(day) => setRange(range.from, getNextBucket(day, "day"), day)}
      />
      <label>
        Time zone
        <select value={zone} onChange={(event) => setZone(event.target.value)}>
          {[...new Set([zone, ...TIME_ZONES])].map((name) => (
            <option key={name}>{name}</option>
          ))}
        </select>
      </label>
      <label className="checkbox">
        <input
          type="checkbox"
          checked={state.compare !== ""}
          onChange={(event) =>
            updateState({ compare: event.target.checked ? "previous_period" : "" })
          }
        />
        Compare with previous period
      </label>
    </>
  );
}
