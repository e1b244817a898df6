"""Runs the rendered chart's nodes as processes, each with its own root folder, mounts and network, but with no container engine.

As root, after .ci/lint-containers:
    unshare -nm python3 chart-as-processes.py target/containers/default.yaml UNPACKED_RELEASE NEW_SCRATCH_FOLDER
"""
import json, os, re, shutil, subprocess, sys, time
from pathlib import Path

import yaml

rendered, release, home = (Path(path).resolve() for path in sys.argv[1:])
dockerfile = (release / "deploy/Dockerfile").read_text()
image = {word: re.search(rf"^{word} (.*)", dockerfile, re.M)[1] for word in ("USER", "ENV", "ENTRYPOINT")}
pod = next(doc for doc in yaml.safe_load_all(rendered.read_text()) if doc["kind"] == "StatefulSet")["spec"]["template"]["spec"]
container = pod["containers"][0]
group = pod["securityContext"]["fsGroup"]
IDS = (1, 2, 3, 4)
running = {}


def sh(line):
    print("$", line, flush=True)
    subprocess.run(line, shell=True, check=True, cwd=home, timeout=900)


def admin(words):
    sh(f"{release}/clickledger {words} --dir cluster/admin")


def host(node):
    return f"clickledger-{node}.billing.svc"


def wire():
    (home / "hosts").write_text("127.0.0.1 localhost\n" + "".join(f"10.74.0.{n} {host(n)}\n" for n in IDS))
    sh("mount --bind hosts /etc/hosts && mount -t tmpfs run /run && ip link set lo up")
    sh("ip link add pods up type bridge && ip addr add 10.74.0.100/24 dev pods")
    for n in IDS:
        sh(f"ip netns add pod{n} && ip link add pod{n} up master pods type veth peer eth0 netns pod{n}"
           f" && ip -n pod{n} addr add 10.74.0.{n}/24 dev eth0 && ip -n pod{n} link set eth0 up && ip -n pod{n} link set lo up")


def secret(node, folder):
    """As the kubelet lays one out: root's files behind two links."""
    volume = home / f"pod{node}/config"
    shutil.rmtree(volume, ignore_errors=True)
    shutil.copytree(home / folder, volume / "..1")
    (volume / "..1").chmod(0o755)
    (volume / "..data").symlink_to("..1")
    for file in (volume / "..1").iterdir():
        os.chown(file, 0, group)
        file.chmod(pod["volumes"][0]["secret"]["defaultMode"])
        (volume / file.name).symlink_to(f"..data/{file.name}")


def start(node):
    root = home / f"pod{node}/root"
    binds = [(path, path, True) for path in ("/usr", "/bin", "/lib", "/lib64")] + [(release, "/opt/clickledger", True)]
    for mount in container["volumeMounts"]:
        volume = home / f"pod{node}" / mount["name"]
        if not volume.exists():
            volume.mkdir()
            os.chown(volume, 0, group)
            volume.chmod(0o2775)
        binds.append((volume, mount["mountPath"], mount.get("readOnly")))
    steps = [f"mkdir -p {root}{to}" for to in ["/etc", "/proc", "/dev"] + [bind[1] for bind in binds]]
    steps += [f"cp hosts {root}/etc", f"mount --bind -o ro {root} {root}"]
    steps += [f"mount --bind -o {'ro' if read_only else 'rw'} {source} {root}{to}" for source, to, read_only in binds]
    steps += [f"mount --rbind {path} {root}{path}" for path in ("/proc", "/dev")]
    command = " ".join(json.loads(image["ENTRYPOINT"]) + container["args"])
    steps.append(f"exec chroot --userspec={image['USER']} {root} env -i PATH=/usr/bin {image['ENV']} {command}")
    running[node] = subprocess.Popen(
        ["ip", "netns", "exec", f"pod{node}", "sh", "-ec", "\n".join(steps)], cwd=home, stderr=open(home / f"node{node}.log", "a"))


def stop(node, *lost_volumes):
    process = running.pop(node)
    process.terminate()
    process.wait()
    for name in ("run", *lost_volumes):
        shutil.rmtree(home / f"pod{node}" / name)


def probe(node):
    for kind in ("livenessProbe", "readinessProbe"):
        url = f"https://10.74.0.{node}:{container['ports'][0]['containerPort']}{container[kind]['httpGet']['path']}"
        sh(f"curl -fsk --noproxy '*' --retry 120 --retry-delay 1 {url} && echo")


def send():
    admin("import clicks.csv")


def story():
    sh(f"{release}/clickledger init --out cluster --node {','.join(map(host, IDS[:3]))} --set state.dir=/var/lib/clickledger/state"
       " --set shards=1 --set memory.heap=512m --set memory.ids=64m")
    for node in IDS[:3]:
        secret(node, f"cluster/node-{node}")
        start(node)
    admin("found")
    admin("status --wait")
    probe(1)
    rows = "".join(f"c{row},1,1,{int(time.time()) * 1000},100\n" for row in range(1000))
    (home / "clicks.csv").write_text("click_id,advertiser_id,ad_id,event_time,cost_micros\n" + rows)
    send()

    print("A new pod, then one without its data, then one without either volume")
    for node, lost in ((1, ()), (2, ("data",)), (3, ("data", "state"))):
        stop(node, *lost)
        start(node)
        admin("status --wait")

    print("Two of three lose both volumes, and get a stand-in's configuration")
    for node in (2, 3):
        stop(node, "data", "state")
    for node in (2, 3):
        admin(f"nodes replace {node} --survivor pod1/state --out stand-in-{node}")
        secret(node, f"stand-in-{node}")
        start(node)
    sh("for node in 1 2 3; do install -o 7400 /dev/null pod$node/data/lost-disks-are-gone; done")
    admin("status --wait")

    print("A fourth node takes the first one's place")
    admin(f"nodes add {host(4)} --no-wait --out added")
    secret(4, "added")
    start(4)
    admin("nodes remove 1")
    stop(1)
    send()
    sh("ls pod4/config pod4/state")

    print("All volumes are lost, and no second founding follows")
    for node in list(running):
        stop(node, "data", "state")
    sh("rm -r pod1/data pod1/state")
    for node in IDS[:3]:
        secret(node, f"cluster/node-{node}")
        start(node)
    sh(f"{release}/clickledger found --dir cluster/admin 2>&1 | grep 'founded before'")


home.mkdir()
try:
    wire()
    story()
finally:
    for process in running.values():
        process.kill()
