-- One statement on each line. PostgreSQL must give the same answer, or an error of the same class.
-- Precedence, literals and names
SELECT 'a' || 1 + 2, 2 * 3 ^ 2, -2 ^ 2, 7 - 2 - 1, 7 / 2 * 2, 1 + 2 & 3, NOT true = false, 'ab' ~ 'b' AND true, 5 % -3, -7 / 2
SELECT E'a\tb\'c', $q$it's$q$, 'a\', 'x' "Mixed Case", 1 AS select, 2 AS day, 3 AS "1", 4 top, 1e3, 1.50, .5, 2147483648, 9223372036854775808 /* a /* nested */ comment */
SELECT first, last, rows, range, filter, over, partition, value, type, at FROM (VALUES (1, 2, 3, 4, 5, 6, 7, 8, 9, 10)) v (first, last, rows, range, filter, over, partition, value, type, at)
SELECT 1 UNION ALL SELECT 2 INTERSECT SELECT 3 UNION ALL (SELECT NULL LIMIT 1) ORDER BY 1 DESC
SELECT CASE WHEN true THEN 1 > 0 ELSE NULL IS NULL END, CASE 2 WHEN 1 THEN 'a' WHEN 2 THEN 'b' END, (1 > 0)::int, 1 IN (2, NULL), 1 NOT IN (SELECT 2 WHERE false), 2 > ALL (ARRAY[1, NULL])
SELECT 'a' LIKE ANY (ARRAY['b', '_']), 'a' NOT LIKE ALL (ARRAY['b', 'c']), 'a%' LIKE 'a!%' ESCAPE '!', 'a' OPERATOR(pg_catalog.~) 'a' COLLATE "C"
-- Numbers
SELECT 1 / 3.0, 10000 / 3.0, 0.0001 / 3, 1e20 / 7, 0 / 5.0, 2.5::int, 2.5::float8::int, round(2.5), round(2.5::float8), round(1234.5, -2), trunc(-1.99, 1), floor(-1.5), ceil(1.2), floor(7), 5.5 % 2, div(7, 2)
SELECT 0.1::float8 + 0.2, 1e15::float8, 1e-5::float8, 123456789.125::float8::numeric, 1.005::numeric(10, 2), abs(-3), sign(-2.5), power(2, 10), 10.0 ^ 6, sqrt(2.0), sqrt(16), greatest(1, NULL, 2.5), least('b', 'a')
SELECT -12345678.9012345, 0.00001234, 100000000::numeric, 0.0, 1::smallint, pg_typeof(1::smallint + 1)::text, pg_typeof(1 + 1.0)::text, pg_typeof(1.0 + 1::float8)::text, nullif(1, 2::bigint)
SELECT 0.1::real::numeric, 12345678::real::numeric, 1::real / 3, sum(clicks)::real / count(*) FROM events
SELECT 1 / 0
SELECT 1.0 / 0
SELECT 2147483647 + 1
SELECT 9223372036854775807 * 2
SELECT sum(revenue_micros)::bigint FROM events
SELECT 'x'::int
SELECT 1000::numeric(3, 1)
-- Text and arrays
SELECT upper('zürich'), length('😀a'), substr('hello', 0, 3), substring('hello' FROM 2 FOR 2), substring('a12b' FROM '\d+'), position('l' IN 'hello'), left('abc', -1), right('abc', 2), '😀' > E'\uFFFD'
SELECT trim('  a '), trim(BOTH 'x' FROM 'xax'), trim(LEADING FROM ' a '), rtrim('axx', 'x'), replace('aXb', 'X', '--'), lpad('7', 3, '0'), rpad('abc', 2), split_part('a.b.c', '.', -1), reverse('ab'), repeat('ab', 2), 'abc'::varchar(2)
SELECT concat('a', NULL, 1, true), concat_ws('-', 1, NULL, 2), 'a' || NULL, 'a' || true, format('%I.%I %L %s%%', 'a b', 'c', 'it''s', 1), quote_ident('order'), regexp_replace('aXbX', '(x)', '<\1>', 'gi'), starts_with('ab', 'a')
SELECT ARRAY[1, NULL], ARRAY['a b', '', 'null', 'q"'], '{1, 2}'::int[], (ARRAY[5, 6])[2], ARRAY(SELECT 1 WHERE false), array_to_string(string_to_array('a,b', ','), '+'), array_length(ARRAY[1], 1), 2 = ANY ('{1,2}'), ARRAY[1] || 2.5, ARRAY['a'] || '{b}', NULL::int[] || NULL::int[]
SELECT substring('abc' FROM 'a|ab'), E'a\n' ~ 'a$', 'a1' ~ '^[[:alpha:]]\d{1,2}$', '' ~ (repeat('(|)', 60) || '$b'), repeat('a', 99) ~ '(.*a){20}b', regexp_replace('a$b', '\$', '$1')
SELECT generate_series(1, 2), unnest(ARRAY['a', 'b', 'c']), generate_series(5, 8), generate_series(0, -1)
SELECT * FROM unnest(ARRAY['a', 'b']) WITH ORDINALITY u (letter, n) CROSS JOIN generate_series(3, 1, -2)
-- Times
SELECT timestamptz '2026-03-08 02:30', timestamptz '2026-11-01 01:30', '2026-01-01T10:00:00.123456+05:30'::timestamptz, '2026-01-01 10:00 Europe/Berlin'::timestamptz, timestamp '2026-01-01 10:00+05', date '20260131'
SELECT timestamptz '2026-03-07 12:00' + interval '1 day', timestamptz '2026-03-07 12:00' + interval '24 hours', date '2026-01-31' + interval '1 month', date '2026-03-01' - 1, date '2026-03-01' - date '2026-01-01', timestamptz '2026-03-09' - timestamptz '2026-03-01'
SELECT interval '1 year 2 mons -3 days 04:05:06.5', interval '1.5 days', interval '90' minute, -interval '1 day 1h', interval '1 month' / 7, 3 * interval '20 min', interval 'P1DT2H', interval '2 weeks ago', interval '1 day' = interval '24 hours', interval '1 day' y
SELECT t AT TIME ZONE 'Asia/Tokyo' AT TIME ZONE 'UTC', t AT TIME ZONE '+03:00', t AT TIME ZONE 'cet', extract(epoch FROM t), extract(second FROM t), extract(doy FROM t), extract(timezone FROM t), extract(epoch FROM t::date), extract(epoch FROM interval '14 months') FROM (SELECT timestamptz '2026-07-04 15:04:05.678Z' AS t) v
SELECT to_char(timestamptz '2026-07-04 15:04:05.678', 'YYYY-MM-DD"T"HH24:MI:SS.MS OF Month FMMonth mon DY HH12 AM Q D DDD FMDD'), to_timestamp(1774746000.5), to_date('2026/3/4', 'YYYY/MM/DD'), make_date(2026, 2, 28), now() = current_timestamp, current_date = 'today'
SELECT day::date, coalesce(clicks, 0) FROM generate_series(timestamptz '2026-03-06', '2026-03-22', '1 day') AS day LEFT JOIN (SELECT date_trunc('day', event_time) AS day, sum(clicks) AS clicks FROM events GROUP BY 1) c USING (day) ORDER BY 1
SELECT '2026-02-30'::date
SELECT 'soon'::timestamptz
-- Errors of names and grouping
SELECT missing FROM events
SELECT 1 FROM missing
SELECT country, sum(clicks) FROM events
SELECT sum(sum(clicks)) FROM events
SELECT 1 FROM events WHERE sum(clicks) > 0
SELECT campaign FROM events a, events b
SELECT 1 FROM events WHERE country = 1
SELECT (SELECT country FROM events)
SELECT 1 FROM
-- Empty groups, and windows over aggregates
SELECT sum(clicks), count(*), avg(cost_micros), min(country) FROM events WHERE advertiser = 8
SELECT country, count(*) FROM events WHERE false GROUP BY ROLLUP (country)
SELECT 1 FROM events WHERE country = 'none' GROUP BY ()
SELECT min(event_time), max(event_time) FROM events WHERE campaign = 2
SELECT country, sum(cost_micros) / sum(sum(cost_micros)) OVER (), rank() OVER w FROM events GROUP BY 1 WINDOW w AS (ORDER BY count(*) DESC)
SELECT campaign, (SELECT count(*) FROM events i WHERE i.campaign = o.campaign AND clicks = 1) FROM events o GROUP BY campaign
SELECT count(*), sum(b.cost_micros) FROM events a JOIN events b ON a.event_id = b.event_id WHERE a.campaign = 1 AND b.country = 'DE'
SELECT event_id, cost_micros, advertiser FROM events WHERE event_id IN ('event-1', 'event-2', 'event-3', 'event-4', 'event-5')
-- The shapes of Superset's charts
SELECT DATE_TRUNC('day', event_time) AS event_time, country AS country, SUM(cost_micros) AS "SUM(cost_micros)" FROM public.events JOIN (SELECT country AS country__, SUM(cost_micros) AS mme_inner__ FROM public.events WHERE event_time >= TO_TIMESTAMP('2026-03-01 00:00:00.000000', 'YYYY-MM-DD HH24:MI:SS.US') GROUP BY country ORDER BY mme_inner__ DESC LIMIT 3) AS series_limit ON country = country__ WHERE event_time >= TO_TIMESTAMP('2026-03-01 00:00:00.000000', 'YYYY-MM-DD HH24:MI:SS.US') GROUP BY DATE_TRUNC('day', event_time), country ORDER BY "SUM(cost_micros)" DESC, 1, 2 LIMIT 10000
SELECT DATE_TRUNC('hour', event_time) + INTERVAL '30 minutes' * FLOOR(EXTRACT(MINUTE FROM event_time) / 30) AS t, COUNT(*) AS count FROM public.events GROUP BY 1
SELECT DISTINCT publisher AS column_values FROM public.events LIMIT 10000
-- The shapes of Grafana's macros
SELECT floor(extract(epoch from event_time)/300)*300 AS "time", country AS metric, sum(clicks) FROM events WHERE event_time BETWEEN '2026-03-29T00:00:00.123Z' AND '2026-03-29T06:00:00.123Z' GROUP BY 1, 2 ORDER BY 1, 2
SELECT event_time AS "time", cost_micros FROM events WHERE event_time BETWEEN '2026-03-29T00:00:00Z' AND '2026-03-29T01:00:00Z' ORDER BY 1, 2 LIMIT 50
SELECT quote_ident(table_name) AS "table" FROM information_schema.tables WHERE quote_ident(table_schema) NOT IN ('information_schema', 'pg_catalog') AND table_schema IN (SELECT CASE WHEN trim(s[i]) = '"$user"' THEN user ELSE trim(s[i]) END FROM generate_series(array_lower(string_to_array(current_setting('search_path'), ','), 1), array_upper(string_to_array(current_setting('search_path'), ','), 1)) AS i, string_to_array(current_setting('search_path'), ',') s)
SELECT quote_ident(column_name) AS "column", data_type::text AS "type" FROM information_schema.columns WHERE CASE WHEN array_length(parse_ident('public.events'), 1) = 2 THEN quote_ident(table_schema) = (parse_ident('public.events'))[1] AND quote_ident(table_name) = (parse_ident('public.events'))[2] ELSE quote_ident(table_name) = 'events' END AND column_name IN ('event_time', 'clicks', 'country', 'cost_micros')
-- The shapes of Metabase's questions and synchronization
SELECT CAST("public"."events"."event_time" AS date) AS "event_time", COUNT(*) AS "count" FROM "public"."events" WHERE ("public"."events"."event_time" >= CAST((timestamptz '2026-04-05' + INTERVAL '-30 day') AS date)) GROUP BY CAST("public"."events"."event_time" AS date) ORDER BY CAST("public"."events"."event_time" AS date) ASC
SELECT (DATE_TRUNC('week', ("public"."events"."event_time" + INTERVAL '1 day')) + INTERVAL '-1 day') AS "week", CAST(SUM("public"."events"."clicks") AS float) / NULLIF(CAST(COUNT(*) AS float), 0.0) AS "rate", SUM(CASE WHEN LOWER("public"."events"."publisher") LIKE '%news%' THEN "public"."events"."cost_micros" ELSE 0.0 END) AS "sum" FROM "public"."events" GROUP BY 1
SELECT "source"."substring1" AS "substring1" FROM (SELECT SUBSTRING("public"."events"."publisher", 1, 1234) AS "substring1" FROM "public"."events") AS "source" LIMIT 10000
SELECT TRUE AS "_" FROM "public"."events" WHERE 1 <> 1 LIMIT 0
SELECT n.nspname AS schema, c.relname AS name, CASE c.relkind WHEN 'r' THEN 'TABLE' WHEN 'v' THEN 'VIEW' ELSE NULL END AS type, d.description FROM pg_catalog.pg_class AS c INNER JOIN pg_catalog.pg_namespace AS n ON c.relnamespace = n.oid LEFT JOIN pg_catalog.pg_description AS d ON (c.oid = d.objoid) AND (d.objsubid = '0') AND (d.classoid = 'pg_class'::regclass) LEFT JOIN pg_stat_user_tables AS stat ON (n.nspname = stat.schemaname) AND (c.relname = stat.relname) WHERE (c.relnamespace = n.oid) AND (n.nspname !~ '^pg_') AND (n.nspname IN ('public')) AND (c.relkind IN ('r', 'p', 'v', 'f', 'm')) ORDER BY type, schema, name
SELECT c.column_name AS name, c.udt_name AS "database-type", pk.column_name IS NOT NULL AS "pk", COL_DESCRIPTION(CAST(CAST(FORMAT('%I.%I', CAST(c.table_schema AS TEXT), CAST(c.table_name AS TEXT)) AS REGCLASS) AS OID), c.ordinal_position) AS "field-comment", ((column_default IS NULL) OR (LOWER(column_default) = 'null')) AND (is_identity = 'NO') AS required FROM information_schema.columns AS c LEFT JOIN (SELECT tc.table_schema, tc.table_name, kc.column_name FROM information_schema.table_constraints AS tc INNER JOIN information_schema.key_column_usage AS kc ON (tc.constraint_name = kc.constraint_name) WHERE tc.constraint_type = 'PRIMARY KEY') AS pk ON (c.table_name = pk.table_name) AND (c.column_name = pk.column_name) WHERE c.table_schema !~ '^information_schema|catalog_history|pg_' AND c.column_name IN ('event_time', 'clicks')
SELECT nspname, typname FROM pg_type t JOIN pg_namespace n ON n.oid = t.typnamespace WHERE t.oid IN (SELECT DISTINCT enumtypid FROM pg_enum e)
SELECT t.tablename, pg_catalog.has_any_column_privilege(current_user, '"' || t.schemaname || '"."' || t.tablename || '"', 'select') FROM (SELECT schemaname, tablename FROM pg_catalog.pg_tables UNION SELECT schemaname, viewname FROM pg_catalog.pg_views UNION SELECT schemaname, matviewname FROM pg_catalog.pg_matviews) t WHERE t.schemaname = 'public' AND pg_catalog.has_schema_privilege(current_user, t.schemaname, 'usage')
-- Correlated subqueries, which would need more than 2,000 reports
SELECT count(*) FROM events a, generate_series(1, 5) n WHERE EXISTS (SELECT 1 FROM events b WHERE b.advertiser = 9 AND b.publisher = a.publisher AND a.country = b.country AND b.campaign = n AND b.event_time > a.event_time)
SELECT count(*) FROM events a, generate_series(1, 5) n WHERE NOT EXISTS (SELECT 1 FROM events b WHERE b.type = 'click' AND b.campaign_name = a.campaign_name AND b.cost_micros > a.cost_micros + n)
SELECT a.event_id, n, (SELECT b.event_id FROM events b WHERE b.device = a.device AND b.event_time < a.event_time ORDER BY b.event_time DESC, b.event_id LIMIT 1 OFFSET n) FROM events a, generate_series(0, 2) n
