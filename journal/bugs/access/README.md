# Bugs: tokens and certificates

- [The revoked admin token worked on a node without `seen-tokens`](2027-01-07-admin-without-its-file.md)
- [The audit line of a retraction didn't name the rule](2027-01-07-audit-line-of-a-retraction.md)
- [A node whose clock was years off was shut out by TLS](2027-01-07-clock-years-off.md)
- [A node that is cut off honoured revoked tokens without end](2027-01-07-cut-off-node-honours-tokens.md)
- [A `void` file that is sent again under a new token voids its clicks twice](2027-01-07-file-under-a-new-token.md)
- [After a fork, a node ignored later changes of tokens](2027-01-07-fork-token-cache.md)
- [The fraud role read invoices through `/v1/explain`](2027-01-07-fraud-reads-invoice.md)
- [A host with a final dot got a certificate that the commands refused](2027-01-07-host-with-a-final-dot.md)
- [A node whose disk hung went on honouring revoked tokens](2027-01-07-hung-disk-keeps-tokens-alive.md)
- [`import` was silent for ten minutes when TLS failed (a lead)](2027-01-07-import-silent-on-tls.md)
- [The limit of 100,000 tokens](2027-01-07-limit-of-tokens.md)
- [A node answered a new token with 401](2027-01-07-new-token-called-wrong.md)
- [Clients with no token failed every token's downloads](2027-01-07-open-routes-take-the-room.md)
- [A fork lost a token's revocation](2027-01-07-revocation-lost-in-a-fork.md)
- [A revoked token still acted](2027-01-07-revoked-token-acts.md)
- [After a restart with no quorum, `status` took only the `admin` token](2027-01-07-status-needs-the-admin-token.md)
- [Each refresh read all pages of the tokens itself](2027-01-07-token-pages-read-many-times.md)
- [`--dir` used the admin token though `$CLICKLEDGER_TOKEN` was set (part of K70)](2027-01-07-which-token.md)
- [A node that was cut off honoured a revoked token for an hour (still so for sending clicks)](2027-01-09-a34-cut-off-node-honours-a-revoked-token.md)
- [A removed portal key or replaced admin token could go on working](2027-01-09-a36-removed-keys-work-until-a-restart.md)
- [No alert warned that a token was about to expire](2027-01-09-a38-no-warning-before-a-token-expires.md)
- [False tokens blocked sign-ins through the portal](2027-01-09-k137-false-tokens-block-sign-ins.md)
- [With `ca.key` lost, a dead machine of three could not be replaced](2027-01-09-k141-lost-authority-and-machine.md)
- [An unused key in the portal's set kept a node from starting](2027-01-09-k142-portal-key-stops-node.md)
- [Old notes brought revoked tokens back](2027-01-09-k93-notes-revived-revoked-tokens.md)
- [Lost history revived a revoked token, though a node still had the revocation](2027-01-09-a3-lost-history-revived-a-token.md)
- [A node that got only heartbeats honoured a revoked token past the minute](2027-01-09-heartbeats-keep-a-revoked-token.md)
- [A node that was just removed answered a new token with 401](2027-01-10-removed-node-refuses-a-new-token.md)
