# A missing archive file left the status when its day was closed

**Found by** the simulation (`HEALTHY_IS_WHOLE`), once its seeds took new courses.

**How it showed.** A node lacked an archive file that it could not yet fetch, and said so. Some seconds later it was healthy, still without the file.

**Cause.** The scrubber and the census remember a file with the checkpoint's entry that names it. When a day is closed, its files go into a part. The old entry was gone, so both took the file for no longer needed, and only a later pass would have met it again.

**Fix.** The scrubber looks such a file up by name in the present checkpoint. The census counts all files again.

**Test.** `RelistedFileTest`, which failed before. It shows the scrubber's half; the census's was found by reading.
