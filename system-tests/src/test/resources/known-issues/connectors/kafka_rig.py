"""A Kafka broker and a Connect worker with the sink, each a process on loopback. It builds the plugin unless $PLUGIN_IS_BUILT is set."""

import contextlib
import os
import re
import subprocess
import zipfile
from collections.abc import Iterable, Iterator
from pathlib import Path

from proxy_rig import PORT, require, run

BROKER = f"127.0.0.1:{PORT + 30}"
CONTROLLER = f"127.0.0.1:{PORT + 31}"

PRODUCER = """
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.serialization.StringSerializer;

void main(String[] words) throws Exception {
    Map<String, Object> settings = Map.of("bootstrap.servers", words[0]);
    try (var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
        for (String line : Files.readAllLines(Path.of(words[1]))) {
            String[] parts = line.split("\\t");
            producer.send(new ProducerRecord<>(parts[0], parts[1], parts[2]));
        }
    }
}
"""


def build_plugin() -> None:
    """Call it before any node runs."""
    if not os.environ.get("PLUGIN_IS_BUILT"):
        words = "mvn -B -q pre-integration-test -Dquick -DskipTests -pl kafka -am".split()
        subprocess.run(words, env={**os.environ, "JAVA_HOME": require(run("--java-home")).strip()}, check=True)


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

    def tool(self, *words: str) -> str:
        return require(subprocess.run([*self.java, *words], capture_output=True, text=True, timeout=120, check=False))

    @contextlib.contextmanager
    def running(self, *words: str) -> Iterator[None]:
        with (self.root / "kafka.log").open("a") as log, subprocess.Popen([*self.java, *words], stdout=log, stderr=log) as process:
            try:
                yield
            finally:
                process.kill()

    def broker(self, partitions: int) -> contextlib.AbstractContextManager[None]:
        settings = f"""process.roles=broker,controller
            node.id=1
            controller.quorum.voters=1@{CONTROLLER}
            listeners=PLAINTEXT://{BROKER},CONTROLLER://{CONTROLLER}
            controller.listener.names=CONTROLLER
            log.dirs={self.root}/topics
            num.partitions={partitions}
            offsets.topic.replication.factor=1
            offsets.topic.num.partitions=1
            group.initial.rebalance.delay.ms=0"""
        file = self.file("broker.properties", settings)
        self.tool("kafka.tools.StorageTool", "format", "-t", "MkU3OEVBNTcwNTJENDM2Qg", "-c", file)
        return self.running("kafka.Kafka", file)

    def produce(self, records: Iterable[tuple[str, str, str]]) -> None:
        """Each is a topic, a key and a value."""
        lines = "".join("\t".join(record) + "\n" for record in records)
        self.tool(self.file("Send.java", PRODUCER), BROKER, self.file("records.tsv", lines))

    def too_old(self) -> int:
        """How many records the sink has logged as dead letters for their age."""
        return sum(map(int, re.findall(r"Records that came too late\D*(\d+)", (self.root / "kafka.log").read_text())))

    def sink(self, settings: str) -> contextlib.AbstractContextManager[None]:
        """The manual's connector, with one task and these settings."""
        worker = f"""bootstrap.servers={BROKER}
            listeners=http://127.0.0.1:{PORT + 32}
            plugin.path={self.root}/plugins
            plugin.discovery=service_load
            offset.storage.file.filename={self.root}/offsets
            key.converter=org.apache.kafka.connect.converters.ByteArrayConverter
            value.converter=org.apache.kafka.connect.converters.ByteArrayConverter"""
        connector = f"""name=clicks
            connector.class=clickledger.kafka.ClickLedgerSink
            consumer.override.max.poll.records=10000
            consumer.override.isolation.level=read_committed
            consumer.override.enable.auto.commit=false
            consumer.override.auto.offset.reset=earliest
            producer.override.acks=all
            key.converter=org.apache.kafka.connect.converters.ByteArrayConverter
            value.converter=org.apache.kafka.connect.converters.ByteArrayConverter
            header.converter=org.apache.kafka.connect.converters.ByteArrayConverter
            consumer.override.enable.auto.commit=false
            consumer.override.auto.offset.reset=earliest
            producer.override.acks=all
            key.converter=ByteArrayConverter
            value.converter=ByteArrayConverter
            header.converter=ByteArrayConverter
            errors.tolerance=all
            errors.deadletterqueue.topic.name=rejected
            errors.deadletterqueue.topic.replication.factor=1
            errors.deadletterqueue.context.headers.enable=true
            {settings}"""
        files = self.file("worker.properties", worker), self.file("connector.properties", connector)
        return self.running("org.apache.kafka.connect.cli.ConnectStandalone", *files)
