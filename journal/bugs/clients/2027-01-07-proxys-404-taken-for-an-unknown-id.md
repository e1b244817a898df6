# `void` took a proxy's 404 for an unknown id

**Found by** the independent check of the clients, made by a model, by reading.

**How it showed.** Behind a proxy that passes verdicts but answers `GET /v1/clicks` with 404, `void --retract` would see no other void of the file's, and could exit with 0 while the click stayed void.

**Cause.** `FormerVoids` looked at the status alone.

**Fix.** It asks for the node's code, `not_found`, which `ApiException` now carries. After any other 404 the row is unconfirmed, and says why.

**Test.** `FormerVoidsTest`.
