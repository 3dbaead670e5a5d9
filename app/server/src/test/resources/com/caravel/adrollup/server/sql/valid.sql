-- One statement on each line, which PostgreSQL accepts. Each must get its answer, or 0A000.
SELECT timestamp(0) '2027-01-01 10:00:00'
SELECT timestamp(3) with time zone '2027-01-01 10:00:00+00'
SELECT numeric(5, 2) '1.234'
SELECT varchar(2) 'abc'
SELECT character varying 'abc'
SELECT interval(0) '1 second'
SELECT interval '1' second(2)
SELECT time with time zone '10:00:00+00'
SELECT time '10:00'
SELECT pg_catalog.date '2027-01-01'
SELECT '1'::interval day
SELECT CAST('1' AS interval day)
SELECT '{1}'::int ARRAY
SELECT '{1}'::int[3]
SELECT '{{1}}'::int[][]
SELECT '1'::bit varying
SELECT 'a'::national character varying
SELECT B'101'
SELECT X'1F'
SELECT N'a'
SELECT U&'\0061'
SELECT 1 AS U&"\0061"
SELECT $$a$$
SELECT E'a\n'
SELECT
SELECT FROM events LIMIT 1
SELECT WHERE false
TABLE events LIMIT 0
SELECT 1 FROM ONLY events LIMIT 1
SELECT 1 FROM events * LIMIT 1
SELECT 1 ORDER BY 1 USING <
SELECT 1 LIMIT ALL
SELECT 1 OFFSET 0 ROWS FETCH FIRST ROW ONLY
SELECT 1 OFFSET 0 LIMIT 1
SELECT 1 FETCH FIRST (1 + 1) ROWS ONLY
SELECT 1 FETCH FIRST 1 ROW ONLY OFFSET 0
SELECT (ARRAY[1, 2, 3])[1:2]
SELECT (ARRAY[1, 2, 3])[:2]
SELECT ARRAY[[1], [2]]
SELECT overlay('abc' placing 'x' from 2 for 1)
SELECT substring('abc' for 2)
SELECT substring('abc' for 1 from 2)
SELECT trim(from ' a ')
SELECT trim(both from ' a ', ' ')
SELECT position('a' in 'b' || 'a')
SELECT normalize('a', NFC)
SELECT 'a' IS NORMALIZED
SELECT 'a' IS NOT NFC NORMALIZED
SELECT true IS NOT UNKNOWN
SELECT 1 BETWEEN ASYMMETRIC 0 AND 2
SELECT 1 NOT BETWEEN SYMMETRIC 0 AND 2
SELECT 'a' LIKE ANY (ARRAY['a'])
SELECT 'a' NOT ILIKE ALL (ARRAY['b'])
SELECT 1 = SOME (ARRAY[1])
SELECT 'a' LIKE 'a' ESCAPE chr(33)
SELECT make_date(year => 2027, month => 1, day => 1)
SELECT make_date(year := 2027, month := 1, day := 1)
SELECT count(ALL 1)
SELECT ~1
SELECT @ -1
SELECT - - 1
SELECT + 1
SELECT NOT NOT true
SELECT 1 # 2
SELECT 1 << 2
SELECT 1 < 2 IS NULL
SELECT 1 ISNULL ISNULL
SELECT true AND NOT false IS NULL
SELECT 1 IN (1) IN (true)
SELECT (1, 2) < (1, 3)
SELECT ROW(1, 2) IS NULL
SELECT (ROW(1, 2)).f1
SELECT (t).* FROM (SELECT 1) t
SELECT * FROM ROWS FROM (generate_series(1, 2), generate_series(1, 3))
SELECT * FROM generate_series(1, 2) WITH ORDINALITY t (a, b)
SELECT * FROM LATERAL generate_series(1, 2) t
SELECT * FROM current_date
SELECT * FROM CAST(1 AS text)
SELECT * FROM json_to_record('{}') AS t (a int)
SELECT * FROM ((SELECT 1 a) x JOIN (SELECT 1 a) y USING (a) AS z)
SELECT * FROM ((SELECT 1 a) x CROSS JOIN (SELECT 1 b) y) AS z
SELECT * FROM (SELECT 1 a) x JOIN (SELECT 1 b) y JOIN (SELECT 1 c) z ON b = c ON a = b
SELECT * FROM (SELECT 1 a) x NATURAL LEFT OUTER JOIN (SELECT 1 a) y
SELECT 1 UNION DISTINCT SELECT 1
SELECT 1 INTERSECT DISTINCT SELECT 1
(SELECT 1 LIMIT 1) ORDER BY 1
VALUES (1), (2) ORDER BY 1 LIMIT 1
VALUES (1) UNION VALUES (2)
WITH t (a) AS (VALUES (1)) SELECT * FROM t
WITH t AS (WITH u AS (SELECT 1) SELECT * FROM u) SELECT * FROM t
WITH RECURSIVE t (a) AS (SELECT 1 UNION SELECT a FROM t) CYCLE a SET c USING p SELECT a FROM t
SELECT sum(1) OVER (ROWS 1 + 1 PRECEDING)
SELECT sum(1) OVER (ORDER BY now() RANGE interval '1 day' PRECEDING)
SELECT sum(1) OVER (ORDER BY now() RANGE BETWEEN '1 day' PRECEDING AND CURRENT ROW)
SELECT sum(1) OVER v WINDOW w AS (), v AS (w)
SELECT count(*) FILTER (WHERE true) OVER ()
SELECT mode() WITHIN GROUP (ORDER BY 1)
SELECT 1 GROUP BY ()
SELECT 1 HAVING true
SELECT 1 left
SELECT 1 "select", 2 AS from
SELECT 1 name, 2 value, 3 all
SELECT current_timestamp(0)
SELECT collation for ('a')
SELECT xmlelement(name a)
SELECT 'a'::xml IS DOCUMENT
SELECT treat(1 AS integer)
SELECT extract('year' FROM date '2027-01-01')
SELECT 1 OPERATOR(pg_catalog.+) 1
SELECT .5, 5., 1e3
SELECT 1 /* a /* b */ c */
SELECT CASE WHEN true THEN 1 END::text
SELECT CASE 1 = 1 WHEN true THEN 1 END
SELECT EXISTS (SELECT)
SELECT 1 IN (VALUES (1))
SELECT 1 IN ((SELECT 1) UNION (SELECT 2))
SELECT ARRAY(VALUES (1))
SELECT nullif(1 > 0, NOT true)
SELECT 1 IS DISTINCT FROM 1 + 1
SELECT now() AT TIME ZONE 'UTC' AT TIME ZONE 'UTC' IS NULL
SELECT 1 FOR READ ONLY
