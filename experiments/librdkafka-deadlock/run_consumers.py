"""run_consumers.py BOOTSTRAP COUNT SECONDS NAME: default consumers; reports those whose main thread stops emitting statistics."""

import os
import subprocess
import sys
import time

from confluent_kafka import Consumer, TopicPartition

b, count, secs, name = sys.argv[1], int(sys.argv[2]), float(sys.argv[3]), sys.argv[4]
last = {}
cs = []
for i in range(count):
    last[i] = time.time()
    c = Consumer(
        {
            "bootstrap.servers": b,
            "group.id": f"{name}{i}",
            "client.id": f"{name}{i}",
            "enable.auto.commit": False,
            "statistics.interval.ms": 3000,
            "stats_cb": lambda s, i=i: last.__setitem__(i, time.time()),
            **({"debug": os.environ["DEBUG"]} if "DEBUG" in os.environ else {}),
        }
    )
    c.assign([TopicPartition("t", p, 0) for p in range(48)])
    cs.append(c)
end = time.time() + secs
hung = set()
while time.time() < end:
    for c in cs:
        c.consume(100, 0)
    time.sleep(0.1)
    for i in last:
        if i not in hung and time.time() - last[i] > 25:
            hung.add(i)
            print("HUNG", name, i, last[i], flush=True)
            if len(hung) == 1:
                subprocess.run(
                    f'gdb --batch --pid {os.getpid()} -ex "thread apply all bt" > {name}.stacks 2>&1', shell=True
                )
                last = {k: time.time() for k in last}
print("done", name, len(hung), "of", count, flush=True)
os._exit(0)
