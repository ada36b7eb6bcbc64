"""run_mock_cluster.py partial SECONDS: slow mock brokers become leaders and then fail. Writes its addresses to the file bootstrap."""

import ctypes as C
import os
import random
import sys
import time

import confluent_kafka

L = C.CDLL(os.path.join(sys.prefix, "lib/librdkafka.so.1"))
P = C.c_void_p
L.rd_kafka_new.restype = P
L.rd_kafka_mock_cluster_new.restype = P
L.rd_kafka_mock_cluster_bootstraps.restype = C.c_char_p
rk = P(L.rd_kafka_new(0, None, C.create_string_buffer(512), 512))
m = P(L.rd_kafka_mock_cluster_new(rk, 6))
L.rd_kafka_mock_topic_create(m, b"t", 48, 3)
open("bootstrap", "wb").write(L.rd_kafka_mock_cluster_bootstraps(m))
p = confluent_kafka.Producer({"bootstrap.servers": open("bootstrap").read()})
for i in range(48):
    p.produce("t", b"x", partition=i)
p.flush()
del p
for i in range(1, 7):
    L.rd_kafka_mock_broker_set_rtt(m, i, 20)
time.sleep(5)
end = time.time() + float(sys.argv[2])
n = 0
while time.time() < end:
    ids = random.sample(range(1, 7), 6)
    n += 1
    for i in ids[:4]:
        L.rd_kafka_mock_broker_set_down(m, i)
    time.sleep(1)
    for i in ids[:4]:
        L.rd_kafka_mock_broker_set_up(m, i)
    for i in ids[:4]:
        L.rd_kafka_mock_broker_set_rtt(m, i, 1500)
    for q in range(48):
        L.rd_kafka_mock_partition_set_leader(m, b"t", q, random.choice(ids[:4]))
    time.sleep(1.4)
    for i in ids[:4]:
        L.rd_kafka_mock_broker_set_down(m, i)
    time.sleep(1.1)
    for i in ids[:4]:
        L.rd_kafka_mock_broker_set_rtt(m, i, 0)
        L.rd_kafka_mock_broker_set_up(m, i)
    time.sleep(1)
print("cycles", n, flush=True)
time.sleep(30)
