# A cut download passed for whole behind nginx (K18)

**Found by** two independent checks, of the clients and from outside, each made by a model. With a node killed or stopped during a download,
`invoice export` and `counts --csv` saved the first page and exited with 0.

**Cause.** By default nginx speaks HTTP/1.0 to its upstreams. There a streamed body ends with its connection, and a failure closed that like a success.

| option | why not, or why |
|---|---|
| Ask for `proxy_http_version 1.1` in the manual | The default stays wrong. |
| Send chunks to HTTP/1.0 all the same | nginx takes them, but a true HTTP/1.0 reader would save the chunk sizes in its file. |
| Spool the body to learn its length | Hundreds of MB of disk for a read, and a first byte that may come after the proxy's 60 s. |
| A total row in each file | It changes files that programs read, and helps only those who look. |
| Reset the connection | It protects every reader behind one proxy. **Built** (`ResetUnlessWhole`). |
| A mark at the end, if the reader asks | It passes any chain of proxies. **Built** (`EndMark`). |

`SO_LINGER` is 0 from before the first byte until the last is written, so the kernel resets for a killed process too. TLS must be bypassed on closing:
its `close_notify` would come first, and say that all is well.

I first meant to build only the reset. But with two nginx in a row, the inner one turns the reset into a plain close towards the outer. The mark is chosen by
the client, so that it is also cut off if a proxy drops the answer's header. Old nodes announce none, and are believed as before.

**Checked** with nginx 1.22.1 with only `proxy_pass` set, on 200,000 rows, with SIGKILL and with SIGTERM. curl through one nginx exits with 18. The
command fails through one and through two, and all three get every row with no fault.

**Left.** A reader that asks for no mark, such as plain curl, behind *two* HTTP/1.0 proxies. No server can help that without changing the file. The console asks for one.

**Tests.** `CutDownloadTest`, with and without TLS, and `ProxyAnswersTest.aDownloadThatLacksItsEndIsFetchedAgain`.
