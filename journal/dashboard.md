# Dashboard

## Exact numbers

Ids and sums exceed 2^53. A lossless JSON parser in the page would work, but every other JavaScript client has the
same problem, so the API has `integers_as_strings`. `Intl.NumberFormat` formats decimal strings exactly, so money
is the string `MICROSe-6` and needs no decimal library. The browser test shows 18,000,000,000,000.03.

## Build

A Maven plugin that downloads Node.js would remove a prerequisite, but needs a download outside the package
registries. A committed bundle of 1 MB would go stale. The build calls the installed `npm`, and says so if there is none.

## Exports

Every export is an asynchronous report. A direct query for small ones would save about half a second and add a second
path. The server escapes formulas, so the page writes no CSV itself.

## What the browser tests found

A click on an hour did nothing. The first guess, a layout shift under the pointer, was wrong, though the page now reserves
that space anyway. The linter's unsafe automatic fix had turned a comparison of two times into `Math.min`, which
returns a number. The type check caught it.
