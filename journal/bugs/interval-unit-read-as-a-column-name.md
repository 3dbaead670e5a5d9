# The unit of `'1'::interval day` was read as a column name

**Found by** running statements that PostgreSQL accepts, to see which got a syntax error.

**Cause.** The cast ended at `interval`, and `day` became the column's alias. The statement succeeded with another value than PostgreSQL's.

**Fix.** A unit after the cast is refused with 0A000.

**Test.** The statement is in `valid.sql`.
