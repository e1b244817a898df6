# A container's uptime made restarts count as reboots

**Symptom.** Under lxcfs, `/proc/uptime` counts from the container's start, while a process's start time counts from the host's. The age of the process came out negative,
so no consent file was "since the launch". And after a restart of the container the uptime was lower than the boot lease's, which counts as a reboot.

**Fix.** `Uptime` asks the kernel for `CLOCK_BOOTTIME`, the clock of a process's start time, and reads no file that a container may replace.
A lease that 0.4.1 wrote under lxcfs counts as a reboot one last time.

**Test.** `UptimeTest` mounts a file over `/proc/uptime` in a namespace of its own. It failed before the fix. No real lxcfs was tried.
