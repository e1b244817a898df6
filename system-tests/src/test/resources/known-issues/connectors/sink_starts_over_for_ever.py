"""The Kafka sink never gets past a poll's records if they take longer than clickledger.timeout.ms, however many are confirmed.

The manual's connector reads a backlog through an nginx that takes bodies of 16 KiB, one a second. That is about 150 clicks a
second. With --control the timeout is four minutes, and the backlog drains. It needs nginx, and builds the plugin unless
$PLUGIN_IS_BUILT is set. It takes about three minutes.
"""

import contextlib
import json
import os
import subprocess
import zipfile
from collections.abc import Iterator
from pathlib import Path

from proxy_rig import CONTROL, PORT, PROXY_URL, Cluster, click, conclude, local_cluster, nginx, require, run, until

BACKLOG = 10_000
PATIENCE_S = 110
BROKER = f"127.0.0.1:{PORT + 30}"
CONTROLLER = f"127.0.0.1:{PORT + 31}"

PRODUCER = """
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.serialization.StringSerializer;

void main(String[] words) throws Exception {
    Map<String, Object> settings = Map.of("bootstrap.servers", words[0], "compression.type", "gzip");
    try (var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
        Files.readAllLines(Path.of(words[1])).forEach(line -> producer.send(new ProducerRecord<>("clicks", line)));
    }
}
"""


class Kafka:
    def __init__(self, root: Path) -> None:
        self.root = root
        jdk = require(run("--java-home")).strip()
        classes = Path("kafka/target/kafka-classpath").read_text().strip()
        self.java = [f"{jdk}/bin/java", "-Xmx512m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-cp", classes]
        plugin = max(Path("kafka/target").glob("clickledger-kafka-*.zip"), key=os.path.getmtime)
        with zipfile.ZipFile(plugin) as archive:
            archive.extractall(root / "plugins")

    def file(self, name: str, text: str) -> str:
        (self.root / name).write_text(text)
        return str(self.root / name)

    def tool(self, *words: str) -> None:
        require(subprocess.run([*self.java, *words], capture_output=True, text=True, timeout=120, check=False))

    @contextlib.contextmanager
    def running(self, *words: str) -> Iterator[None]:
        with subprocess.Popen([*self.java, *words], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as process:
            try:
                yield
            finally:
                process.kill()

    def broker(self) -> contextlib.AbstractContextManager[None]:
        settings = f"""process.roles=broker,controller
            node.id=1
            controller.quorum.voters=1@{CONTROLLER}
            listeners=PLAINTEXT://{BROKER},CONTROLLER://{CONTROLLER}
            controller.listener.names=CONTROLLER
            log.dirs={self.root}/topics
            offsets.topic.replication.factor=1
            offsets.topic.num.partitions=1
            group.initial.rebalance.delay.ms=0"""
        file = self.file("broker.properties", settings)
        self.tool("kafka.tools.StorageTool", "format", "-t", "MkU3OEVBNTcwNTJENDM2Qg", "-c", file)
        return self.running("kafka.Kafka", file)

    def produce(self, count: int) -> None:
        lines = "".join(json.dumps(click(f"click-{number}")) + "\n" for number in range(count))
        self.tool(self.file("Send.java", PRODUCER), BROKER, self.file("clicks.ndjson", lines))

    def sink(self, cluster: Cluster) -> contextlib.AbstractContextManager[None]:
        worker = f"""bootstrap.servers={BROKER}
            listeners=http://127.0.0.1:{PORT + 32}
            plugin.path={self.root}/plugins
            plugin.discovery=service_load
            offset.storage.file.filename={self.root}/offsets
            key.converter=org.apache.kafka.connect.converters.ByteArrayConverter
            value.converter=org.apache.kafka.connect.converters.ByteArrayConverter"""
        connector = f"""name=clicks
            connector.class=clickledger.kafka.ClickLedgerSink
            topics=clicks
            consumer.override.max.poll.records=10000
            consumer.override.isolation.level=read_committed
            consumer.override.enable.auto.commit=false
            consumer.override.auto.offset.reset=earliest
            clickledger.urls={PROXY_URL}
            clickledger.token={cluster.token}
            {"clickledger.timeout.ms=240000" if CONTROL else ""}"""
        files = self.file("worker.properties", worker), self.file("connector.properties", connector)
        return self.running("org.apache.kafka.connect.cli.ConnectStandalone", *files)


def build_plugin() -> None:
    words = "mvn -B -q pre-integration-test -Dquick -DskipTests -pl kafka -am".split()
    subprocess.run(words, env={**os.environ, "JAVA_HOME": require(run("--java-home")).strip()}, check=True)


def check() -> str | None:
    if not os.environ.get("PLUGIN_IS_BUILT"):
        build_plugin()
    limits = "client_max_body_size 16k; limit_req_zone $server_port zone=all:1m rate=1r/s; limit_req zone=all burst=20;"
    with local_cluster("--nodes", 1) as cluster, nginx(cluster.root, limits):
        kafka = Kafka(cluster.root)
        with kafka.broker():
            kafka.produce(BACKLOG)
            with kafka.sink(cluster):
                assert until(lambda: cluster.counted() > 0, 90), "the sink has sent nothing"
                if until(lambda: cluster.counted() == BACKLOG, PATIENCE_S):
                    return None
                tries = len(cluster.call("/v1/clicks?click_id=click-0")[1]["attempts"])
                assert tries > 2, "the backlog has not drained, but not because the sink started over"
                return (
                    f"the sink starts over for ever: {cluster.counted()} of {BACKLOG} clicks count after"
                    f" {PATIENCE_S} s, and the first was stored {tries} times"
                )


if __name__ == "__main__":
    conclude(check)
