// The kafkajs producer of run.py. It sends one request at a time, as its idempotence requires.
const { Kafka, logLevel } = require('kafkajs');

async function main([bootstrapServer, topic]) {
  const kafka = new Kafka({ brokers: bootstrapServer.split(','), logLevel: logLevel.NOTHING });
  const producer = kafka.producer({ idempotent: true, maxInFlightRequests: 1 });
  await producer.connect();
  const startMs = Date.now();
  for (let index = 0; index < 44 * 500; ) {
    const indexes = [];
    while (startMs + 2 * index <= Date.now()) indexes.push(index++);
    const messages = indexes.map((i) => ({ partition: i % 10, value: Buffer.alloc(100) }));
    const succeeded = await producer.send({ topic, messages }).then(() => 1, () => 0);
    indexes.forEach((i) => console.log(i % 10, startMs + 2 * i, Date.now(), succeeded));
    await new Promise((resolve) => setTimeout(resolve, 2));
  }
  await producer.disconnect();
}

main(process.argv.slice(2));
