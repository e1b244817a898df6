"""With Kafka's own Flatten and the manual's settings for keeping nulls, the sink bills a null cost at its schema's default.

With --control the transform is ReplaceField, which obeys those settings. First build the plugin:
mvn pre-integration-test -Dquick -DskipTests -pl kafka -am
"""
import json
import os
import subprocess
import zipfile
from pathlib import Path

from lib import CONTROL, DAY_MS, PORT, ROOT, Cluster, main, must, need, say, spawn, until

BROKER = f"127.0.0.1:{PORT + 30}"
CONTROLLER = f"127.0.0.1:{PORT + 31}"
CONNECT = "org.apache.kafka.connect"
PRODUCER = """
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.serialization.StringSerializer;

void main(String[] words) throws Exception {
    try (var producer = new KafkaProducer<>(Map.<String, Object>of("bootstrap.servers", words[0]), new StringSerializer(), new StringSerializer())) {
        for (int i = 1; i < words.length; i++) {
            producer.send(new ProducerRecord<>("clicks", words[i])).get();
        }
    }
}
"""


def file(name: str, text: str) -> Path:
    (ROOT / name).write_text(text)
    return ROOT / name


def record(cluster: Cluster, ad: int, cost: int | None) -> str:
    fields = [{"field": "click_id", "type": "string"}, *({"field": name, "type": "int64"} for name in ("advertiser_id", "ad_id", "event_time")),
              {"field": "cost_micros", "type": "int64", "optional": True, "default": 990_000}]
    return json.dumps({"schema": {"type": "struct", "fields": fields},
                       "payload": {"click_id": f"c{ad}", "advertiser_id": 17, "ad_id": ad, "event_time": cluster.now, "cost_micros": cost}})


def start_broker(java: list[str]) -> None:
    settings = file("broker.properties", f"""process.roles=broker,controller
        node.id=1
        controller.quorum.voters=1@{CONTROLLER}
        listeners=PLAINTEXT://{BROKER},CONTROLLER://{CONTROLLER}
        controller.listener.names=CONTROLLER
        log.dirs={ROOT}/topics
        offsets.topic.replication.factor=1
        offsets.topic.num.partitions=1""")
    subprocess.run([*java, "kafka.tools.StorageTool", "format", "-t", "MkU3OEVBNTcwNTJENDM2Qg", "-c", settings], check=True, capture_output=True)
    spawn([*java, "kafka.Kafka", settings], ROOT / "broker.log", {})


def start_sink(java: list[str], cluster: Cluster) -> None:
    with zipfile.ZipFile(max(Path("kafka/target").glob("clickledger-kafka-*.zip"), key=os.path.getmtime)) as plugin:
        plugin.extractall(ROOT / "plugins")
    worker = file("worker.properties", f"""bootstrap.servers={BROKER}
        listeners=http://127.0.0.1:{PORT + 32}
        plugin.path={ROOT}/plugins
        plugin.discovery=service_load
        offset.storage.file.filename={ROOT}/offsets
        key.converter={CONNECT}.converters.ByteArrayConverter
        value.converter={CONNECT}.converters.ByteArrayConverter""")
    connector = file("connector.properties", f"""name=clicks
        connector.class=clickledger.kafka.ClickLedgerSink
        topics=clicks
        clickledger.urls=https://127.0.0.1:{PORT}
        clickledger.ca.file={cluster.admin}/ca.pem
        clickledger.token={cluster.token}
        clickledger.allow.skipped.records=true
        consumer.override.isolation.level=read_committed
        consumer.override.enable.auto.commit=false
        consumer.override.auto.offset.reset=earliest
        producer.override.acks=all
        errors.tolerance=all
        errors.deadletterqueue.topic.name=rejected
        errors.deadletterqueue.topic.replication.factor=1
        value.converter={CONNECT}.json.JsonConverter
        value.converter.replace.null.with.default=false
        transforms=only
        transforms.only.type={CONNECT}.transforms.{"ReplaceField" if CONTROL else "Flatten"}$Value
        transforms.only.replace.null.with.default=false""")
    spawn([*java, f"{CONNECT}.cli.ConnectStandalone", worker, connector], ROOT / "worker.log", {})


def costs(cluster: Cluster) -> dict[str, int]:
    cluster.move_clock(1000)
    ads = cluster.ok(f"/v1/advertisers/17/ads?from={cluster.now - DAY_MS}&to={cluster.now + DAY_MS}")["ads"]
    return {ad["ad_id"]: ad["cost_micros"] for ad in ads}


def check() -> str | None:
    java = [must("--java-home") + "/bin/java", "-Xmx512m", "-XX:TieredStopAtLevel=1", "-cp", Path("kafka/target/kafka-classpath").read_text().strip()]
    start_broker(java)
    cluster = Cluster(nodes=1).found()
    subprocess.run([*java, file("Send.java", PRODUCER), BROKER, record(cluster, 1, None), record(cluster, 2, 250_000)], check=True, capture_output=True)
    start_sink(java, cluster)
    need(until(lambda: "2" in costs(cluster), 120, 1), "the sound record was not counted")
    billed = costs(cluster)
    say("cost by ad:", billed)
    return f"a click with a null cost was billed {billed['1']} micros" if "1" in billed else None


main(check)
