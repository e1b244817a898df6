# A node without /tmp

**Problem.** DuckDB's and Zstandard's jars unpack a native library into the temporary folder at first use. With a `noexec`, read-only or
full `/tmp`, a node confirmed clicks and then failed at its first archive file or recount. A class that has failed to load stays failed,
so a moment of a full disk lasted until a restart.

| option | result |
|---|---|
| Load both at start | Fails sooner, and still fails |
| Point `java.io.tmpdir` at the data folder | Data volumes are often `noexec` too, a restart on a full disk needs 70 MB first, and `verify` has no data folder |
| **Unpack at build time, into `lib/native`** | Chosen. The installation must be executable anyway, and may be read-only |

DuckDB's whole jar always prefers the library inside it, whatever `java.library.path` says. So the launcher puts the driver's `nolib` jar
in its place, which loads the library that lies beside it. Zstandard looks in `java.library.path` first. The installation holds 200 MB of
libraries for three platforms, in place of an 80 MB jar. Tests still use the whole jar, so that a module's tests need no packaging.

## The JVM's own output

The JVM logs warnings to standard output. The launcher read a node's options from there, and users save tokens from there. It now sends
the JVM's log to standard error, and takes only lines that look like options. Two things still reach standard output, because the JVM
applies them before or after all options: `-verbose:gc`, and a complaint about a misspelt `-Xlog` in `JAVA_TOOL_OPTIONS`. Handing Java the
real output as descriptor 3 would stop those too, but Java can reach it only by reflection, or by opening it again, which fails for
sockets and loses a shared offset.
