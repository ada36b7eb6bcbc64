// Usage: node send-two-partitions.js BOOTSTRAP TOPIC. For each line of stdin, one send() covers partitions 0 and 1.
const readline = require("readline");
const { Kafka, logLevel } = require("kafkajs");

async function main(bootstrap, topic) {
  const producer = new Kafka({ brokers: [bootstrap], logLevel: logLevel.NOTHING, retry: { retries: 10 } }).producer();
  await producer.connect();
  for await (const value of readline.createInterface({ input: process.stdin })) {
    await producer.send({ topic, messages: [0, 1].map((partition) => ({ partition, value })) });
    console.log("success");
  }
  await producer.disconnect();
}

main(...process.argv.slice(2));
