# A node that no client could reach said nothing (K68)

**Found by** a reading of the manual against the code, made by a model. It was then shown on three unchanged nodes, with certificates from `openssl`.

**How it showed.** With an expired `http.certificate`, or an `http.key` of another certificate, every client failed its handshake. The node's log had no word of it, and `status`
through another node found no problem. With a sound pair the same steps served.

**Cause.** The JDK loads any key with any certificate, and a server never looks at its own dates. Only the client sees the failure.

**Fix.** At its start a node shakes hands with itself in memory, for the clients' pair and for the peers', and refuses to start with a key that doesn't work. That needs no parser
for each kind of key. A certificate that is out of date, at the start or later, is logged and named by `status`. The node goes on, since its replicas are needed. It judges by the
majority's wall clock, or a node with a wrong clock would blame its certificate.

**Costs.** The question is new in format 2, so `status` asks it only once an upgrade is finished, and while the control shard answers. The log has it in any case.

**Test.** `CertificatesTest.aNodeThatClientsWouldRefuseSaysWhy`.
