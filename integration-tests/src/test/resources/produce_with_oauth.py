"""Produces to TOPIC for SECONDS with librdkafka's OIDC client, and fails at any error or disconnection."""

import sys
import time

from confluent_kafka import Producer

bootstrap_servers, token_url, topic, seconds = sys.argv[1:]
errors = []
producer = Producer(
    {
        "bootstrap.servers": bootstrap_servers,
        "security.protocol": "SASL_PLAINTEXT",
        "sasl.mechanism": "OAUTHBEARER",
        "sasl.oauthbearer.method": "oidc",
        "sasl.oauthbearer.client.id": "admin",
        "sasl.oauthbearer.client.secret": "runflat",
        "sasl.oauthbearer.token.endpoint.url": token_url,
        "error_cb": errors.append,
    }
)
end_time = time.monotonic() + float(seconds)
while time.monotonic() < end_time:
    producer.produce(topic, b"value", on_delivery=lambda error, _: error and errors.append(error))
    producer.poll(0)
    time.sleep(0.05)
if producer.flush(30) or errors:
    sys.exit(f"Not all records were delivered without an error: {errors}")
