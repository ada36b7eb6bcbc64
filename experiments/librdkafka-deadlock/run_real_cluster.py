"""run_real_cluster.py kafka|runflat SECONDS: broker A is killed, and its successor B fails just before it is elected."""

import os
import random
import shutil
import signal
import subprocess as sp
import sys
import time

from confluent_kafka import Producer
from confluent_kafka.admin import AdminClient, NewTopic

kind, secs = sys.argv[1], float(sys.argv[2])
base = 22000 if kind == "kafka" else 22050
d = os.path.abspath(kind)
shutil.rmtree(d, ignore_errors=True)
os.makedirs(d)
K = os.environ.get("KAFKA_DIRECTORY")
J = [
    "java",
    "-Xmx512m",
    "-XX:TieredStopAtLevel=1",
    "-XX:+UseSerialGC",
    f"-Dlog4j2.configurationFile={K}/log4j2.properties",
    "-cp",
    K + "/libs/*",
]
ps = {}


def start(i):
    ps[i] = sp.Popen(
        J + ["kafka.Kafka", f"{d}/{i}.p"]
        if kind == "kafka"
        else [os.environ["RUNFLAT_DIRECTORY"] + "/bin/runflat", "server", f"{d}/{i}.p"],
        stdout=open(f"{d}/{i}.log", "a"),
        stderr=sp.STDOUT,
        env={**os.environ, "RUNFLAT_OPTS": "-Xmx512m -XX:TieredStopAtLevel=1"},
    )


for i in range(5):
    c = f"node.id={i}\ncontroller.quorum.voters=0@127.0.0.1:{base}\nlog.dirs={d}/d{i}\nlistener.security.protocol.map=CLIENT:PLAINTEXT,INTERNAL:PLAINTEXT,CONTROLLER:PLAINTEXT\n"
    c += (
        f"process.roles=broker\nlisteners=CLIENT://127.0.0.1:{base + i},INTERNAL://127.0.0.1:{base + 10 + i}\ninter.broker.listener.name=INTERNAL\n"
        if i
        else f"process.roles=controller\nlisteners=CONTROLLER://127.0.0.1:{base}\n"
    )
    c += (
        "controller.listener.names=CONTROLLER\nbroker.session.timeout.ms=3000\nbroker.heartbeat.interval.ms=300\nleader.imbalance.check.interval.seconds=2\n"
        if kind == "kafka"
        else "cluster.id=t\n"
    )
    open(f"{d}/{i}.p", "w").write(c)
    if kind == "kafka":
        sp.run(
            J + ["kafka.tools.StorageTool", "format", "--cluster-id=MkU3OEVBNTcwNTJENDM2Qg", "--config", f"{d}/{i}.p"],
            stdout=sp.DEVNULL,
        )
    start(i)
b = ",".join(f"127.0.0.1:{base + i}" for i in range(1, 5))


def wait_for_full_isr():
    for _ in range(120):
        try:
            a = AdminClient({"bootstrap.servers": b, "log_level": 0})
            m = a.list_topics(timeout=2)
            if len(m.brokers) == 4 and all(len(p.isrs) == 3 for t in m.topics.values() for p in t.partitions.values()):
                return
        except Exception:
            pass
        time.sleep(0.5)


try:
    wait_for_full_isr()
    a = AdminClient({"bootstrap.servers": b, "log_level": 0})
    a.create_topics([NewTopic("t", 48, 3)])["t"].result()
    del a
    time.sleep(2)
    p = Producer({"bootstrap.servers": b})
    [p.produce("t", b"x", partition=i) for i in range(48)]
    p.flush()
    del p
    cs = [
        sp.Popen(
            [sys.executable, "run_consumers.py", b, "15", str(secs + 45), f"{kind}-{n}"],
            stderr=open(f"{d}/c{n}.err", "w"),
        )
        for n in range(6)
    ]
    time.sleep(6)
    end = time.time() + secs
    n = 0
    while time.time() < end:
        x, y = random.sample(range(1, 5), 2)
        n += 1
        if kind == "kafka":
            ps[x].kill()
            time.sleep(2)
            ps[y].kill()
            time.sleep(5)
        else:
            ps[y].send_signal(signal.SIGSTOP)
            ps[x].kill()
            time.sleep(4)
            ps[y].kill()
        for i in x, y:
            ps[i].wait()
            start(i)
        wait_for_full_isr()
        time.sleep(3)
    print("cycles", n, flush=True)
    [c.wait() for c in cs]
finally:
    for p in ps.values():
        p.kill()
