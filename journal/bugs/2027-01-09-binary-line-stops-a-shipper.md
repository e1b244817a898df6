# A binary line at the start of a batch stopped a shipper for good

**Found by** the independent check of the fixes for voids, rules and senders, made by a model.

**Promise broken.** With `on_rejected=continue`, a bad line does not fail its batch (`docs/shippers.md`).

**How it shows.** syslog-ng ships a log with the manual's configuration. After a pause, a line in UTF-16 is appended, with its byte order mark, and then good lines.
The batch gets 400, syslog-ng repeats it every second, and nothing behind it is sent: 100 of 300 good clicks arrived. With other rubbish in that line, all arrive.
A first line that begins as gzip does gets 400 too. In the middle or at the end of a batch, each is one rejected line.

**Cause.** It is the rest of K130. `BatchParser.requireUtf8` judges the whole body by its first two bytes, whatever `on_rejected` says.

**Fix.** With `on_rejected=continue`, such a start of a body of lines is one bad line. A shipper that sends all its bodies in gzip without saying so now gets 200 with every line rejected, as for any other wrong format, and `ClicksRejected` tells of it.

**Test.** `BinaryLineTest`. The check's script passes with the real syslog-ng.
