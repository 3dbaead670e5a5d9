# Sealing filled a small disk again and again

**Found by** a rerun of an independent test of sealing, run by a model.

**Symptom.** On 400 MB disks with 147 MB free, a day was never sealed. Each attempt took all free space before it failed.

**Cause.** The space check counted the day's 47 MB of segments and cubes, but not its 142 MB of dictionaries.

**Fix.** It counts each dictionary, with at most one tuple per row of the day. Such a day still waits, as documented, for twice its size in free space; the log names that size.
With 750 MB disks it was sealed, using 250 MB more at the peak.

**Cost.** A day that would just have fitted now waits too.

**Test.** `FullDiskTest.sealingDoesNotStartWithoutSpaceForTheDictionary`.
