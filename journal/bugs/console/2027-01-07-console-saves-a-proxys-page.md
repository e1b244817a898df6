# The console saved a proxy's sign-in page as an invoice

**Found by** the independent check of the clients, made by a model.

**How it showed.** Behind a proxy whose session had run out, `invoices.csv` and the invoice for printing were saved with the sign-in page as their content. After one such answer a dashboard never refreshed again.

**Cause.** Any status 200 was taken for the node's, also after a redirect, and only a node's own kinds of failure were retried. The commands had been mended for this, and the console was overlooked.

**Fix.** A success is the node's if it announces the end mark and has it, or else came with no redirect as JSON or CSV. A failure is the node's if it has a `detail`. Anything else counts as no answer, so reads
go on trying and a write's outcome is unknown. The mark also shows a download that two proxies cut off.

**Tests.** `ConsoleTruthTest.aProxysSignInPageIsNeitherSavedNorTheEndOfRefreshing` and `aDownloadThatProxiesPassAsWholeWithoutItsEndIsNotSaved`.
