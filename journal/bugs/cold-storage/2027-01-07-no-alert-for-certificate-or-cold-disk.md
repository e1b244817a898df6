# No alert covered an expired certificate or an absent cold disk

**Found by** the independent check of the operator's tools, made by a model.

**How it showed.** `status` names both faults, but no metric had them. An expired certificate showed only if the scraper checked it.

**Fix.** The gauges `certificate_invalid`, `cold_disk_absent` and `cold_disk_hangs`, and the alerts `CertificateInvalid` and `ColdDiskAway`.

**Test.** `OnCallTest` requires that each alert's metrics exist, and has Prometheus fire each alert.
