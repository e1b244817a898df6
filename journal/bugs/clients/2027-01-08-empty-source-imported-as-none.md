# `import` turned an empty source into none

**Found by** the independent check of the clients, made by a model.

**How it showed.** Three clicks with the source `""` and three with none were imported as six with none. A rule with a limit of five then voided all six. Sent by `POST`, they were spared.

**Cause.** The JSON reader took every empty string for a missing value, and the CSV of `clicks` wrote both alike.

**Fix.** In JSON an empty `source` is kept, as in the API. In CSV it is a lone apostrophe, by the guard that other misread texts have.

**What lost.** To make them one source in the rules would change what running rules void.

**Wrong guess.** An earlier reading asked only whether rules should tell the two apart, and found no bug.

**Test.** `FileReadingTest.anEmptySourceIsNotAMissingOne` failed without the fix. The check's script passes.
