# A space after the delimiter became part of an id

**Found by** an independent test of the clients, run by a model.

**Symptom.** A file with `, ` between its values counted twice when it was loaded alone and then appended to a plain file. An empty cell without its space in the first row had the same effect.

**Cause.** The first header and row decide whether the space belongs to the delimiter. Otherwise it stayed in the strings, and so in the identity.

**Fix.** Such a row is rejected if it and its header have the space after each delimiter. Removing the space would count an event twice that an earlier release stored with it.
The rule first applied to lists for corrections too, and refused valid ones; it no longer does.
One variant of `TruncatedCsvTest` had such rows; its header now has no spaces, which parses as before.

That rule missed a header that ends in a bare delimiter, a header without spaces, and aligned columns. So an unquoted id that starts or ends with a space is now rejected in any layout, with `ambiguous_space`.
Tabs and Unicode spaces, such as the no-break space, count too. Quotes or a stated `quoting` keep the space, which a repeated load of an earlier release's events needs.

**Tests.** `CsvInputTest.spaceAfterADelimiterNeverBecomesPartOfAnId` and `rejectsAnUnquotedIdWithASpaceAtEitherEnd`.
