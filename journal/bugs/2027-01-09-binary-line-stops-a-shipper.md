# A binary line at the start of a batch stops a shipper for good (open)

**Found by** the independent check of the fixes for voids, rules and senders, made by a model.

**Promise broken.** With `on_rejected=continue`, a bad line does not fail its batch (`docs/shippers.md`).

**How it shows.** syslog-ng ships a log with the manual's configuration. After a pause, a line in UTF-16 is appended, with its byte order mark, and then good lines.
The batch gets 400, syslog-ng repeats it every second, and nothing behind it is sent: 100 of 300 good clicks arrived. With other rubbish in that line, all arrive.
A first line that begins as gzip does gets 400 too. In the middle or at the end of a batch, each is one rejected line.

**Cause.** It is the rest of K130. `BatchParser.requireUtf8` judges the whole body by its first two bytes, whatever `on_rejected` says.

**Suggested fix,** not tried. With `continue`, refuse the body only if none of its lines is a sound item. To drop the check would have a shipper with a wrong `Content-Encoding` lose all its clicks.
A batch that is only this line would still be stuck, unless it is told from a real body in UTF-16 or gzip by decoding it.

**Script.** `system-tests/src/test/resources/known-issues/operator/shipper_stuck_on_binary_line.py`.

**Test.** `ShippedLinesTest`.
