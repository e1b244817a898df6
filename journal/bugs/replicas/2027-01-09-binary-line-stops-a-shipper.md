# A binary line at the start of a batch stopped a shipper for good

**Found by** the independent check of the fixes for voids, rules and senders, made by a model.

**Promise broken.** With `on_rejected=continue`, a bad line does not fail its batch (`docs/shippers.md`).

**How it showed.** syslog-ng ships a log with the manual's configuration. After a pause, a line in UTF-16 is appended, with its byte order mark, and then good lines.
The batch gets 400, syslog-ng repeats it every second, and nothing behind it is sent: 100 of 300 good clicks arrived. With other rubbish in that line, all arrive.
A first line that begins as gzip does gets 400 too. In the middle or at the end of a batch, each is one rejected line.

**Cause.** It is the rest of K130. `BatchParser.requireUtf8` judges the whole body by its first two bytes, whatever `on_rejected` says.

**Fix.** With `on_rejected=continue`, such a start of a body of lines is one bad line. The body is refused only if no line is sound, and it begins as a JSON object in UTF-16 or a real gzip stream does.
The first attempt dropped the check for shippers, which would have had one with a wrong `Content-Encoding` lose all its clicks with status 200.

**What remains.** A batch that begins with such a line and has no good one looks the same as that mistake, and is still refused.

**Tests.** `ShippedLinesTest` and `BinaryLineTest`. The check's script passes with the real syslog-ng.
