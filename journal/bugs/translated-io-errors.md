# A log file that failed to open with an I/O error was not always repaired

**Found by** reading; the manual admitted the first case.

**Causes.** Java exposes only the message of an error, and the log compared it with English texts. A process with translated messages took `EIO` for a temporary failure, and kept reporting the file's batches as stored.
And recovery opened each sealed file for its size without handling that error, so in any language the node could not start.

**Fix.** The node asks `strerror` for the messages of its own locale. Recovery drops such a file, and the catch-up copies its batches.
Setting the locale in the launcher would have missed nodes that are started in another way.

**Test.** `TranslatedMessageTest`, which needs the C library's German messages; `RecoveryTest.startRepairsASealedFileThatFailsToOpenWithAnIoError`.
