# A retraction withdrew another file's voids (K75, M4)

**Found by** a reading of the manual against the code, and shown by the independent check of the operator's tools, both made by a model. 0.2.0 voided
`vendor-a/suspects.csv`. After the upgrade, voiding and retracting `vendor-b/suspects.csv` withdrew both, and the click was billed.

**Cause.** 0.2.0 called a file's voids by its bare name. So that they stayed retractable, every retraction was also sent under that name.

**Fix.** It no longer is. `--retract --verdict-id suspects.csv` withdraws such voids, and the command says so when it finds none.

The suggested fix was to try the bare name only if the file's own void is missing. That still withdraws the other vendor's void when the second file
was never voided, or has gained a row. 0.2.0 stored no path, and one token may have sent both, so nothing can tell the two apart but the user.

**Cost.** A script that retracts a file which 0.2.0 voided now fails, and needs that option.

**Left.** Files that one token sends from one path, or through standard input, are one file, as the manual says.

**Test.** `VoidFilesTest.aVoidUnderTheBareNameIsRetractedOnlyByThatName`. It replaces a test that asked for the wrong behaviour.

## That option missed a file with times

**Found by** the independent check of the operator's tools, made by a model. 0.2.0 voided a listing from `clicks`. After the upgrade,
`--retract --verdict-id suspects.csv` gave five bad rows of five, and the clicks stayed void.

**Cause.** The option names a stem, and the row's advertiser and time were put after it. 0.2.0 put nothing there. The earlier check had used a file of bare ids.

**Fix.** A void whose whole id is the named stem counts as the file's, if it is on the row's click.

**Test.** `VoidFilesTest.alsoIfThatVoidHasATime`.
