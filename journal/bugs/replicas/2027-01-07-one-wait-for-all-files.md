# The wait for one file used up the wait for the next

**Found by** reading `Recovery`, while tracing [a failure of the simulation](../tests/2027-01-07-check-ignores-a-copys-wait.md).

**How it showed.** A copy waited for a voter that had the only sound copy of a file, and the voter came back. Over 10 minutes later the copy, still unfinished, lacked another file, whose holder had just gone.
It stored the checkpoint without that file at once.

**Cause.** A copy kept one time for all files, from the first that it lacked until the replica started.

**Fix.** It keeps that time for each file, and waits until all that it lacks have had their 10 minutes.

**Cost.** Such a replica starts up to 10 minutes later.

**Test.** `AbsentFilesTest.theWaitForOneFileDoesNotShortenThatForAnother`, which fails without the fix.
