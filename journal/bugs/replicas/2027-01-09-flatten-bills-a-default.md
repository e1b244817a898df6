# With Kafka's own `Flatten`, the sink billed a null cost at its schema's default

**Found by** the independent check of users' tools, made by a model, with Kafka 4.4. It is what [the fix of K106](../clients/2027-01-09-k106-sink-misreads-bytes-and-defaults.md) left.

**The promise.** `kafka.md`: a record is rejected if a field could mean two things. It warns that the sink takes the settings for keeping nulls "at their word", but it recommends `Flatten` and names no transform that disobeys them.

**How it showed.** A connector had `JsonConverter`, `Flatten`, and `replace.null.with.default=false` for both, as the manual and the sink's dead letters say.
A click with a null cost was billed 990,000 micros, its schema's default, with no dead letter. That showed in two runs of two, and in one a null `event_time` took its default too.
With `ReplaceField` or `TimestampConverter` in its place, the record was rejected.

**Cause.** `Flatten` puts the default in whatever that setting says, and Connect doesn't refuse a setting that a transform lacks. `SinkSettings.keepsNulls` believes the setting for every transform, and so turns the guard off.

**Fix.** The sink makes each transform and asks its `config()`, and believes the setting only if that defines it. One that it can't load is not believed. Kafka's transforms that read no field of the value, such as `RegexRouter`, need no setting.

**What lost.** A list of the transforms that obey: the sink runs on workers from 3.6 on, and whether a transform has the setting depends on the release.

**Cost.** Behind `Flatten`, a record that really has the default is a dead letter too. Nothing tells the two apart, so the schema must lose its default.

**Test.** `ClickLedgerSinkTaskTest.aDefaultCostIsBilledOnlyIfItCannotHaveBeenANull` now names real transforms. Its three new cases failed before. The check's script passes on a real broker, also with `--control`.
