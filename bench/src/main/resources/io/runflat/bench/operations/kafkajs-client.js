// The interface of ExternalClient.java on kafkajs.
const { Kafka, CompressionTypes, Partitioners, logLevel } = require('kafkajs')

const [mode, bootstrapServers, topic, argument] = process.argv.slice(2)
const kafka = new Kafka({
  brokers: bootstrapServers.split(','),
  logLevel: logLevel.WARN,
  logCreator: () => ({ log }) => console.error(JSON.stringify(log)),
})

async function produceRecords(codec) {
  const compression = { none: CompressionTypes.None, gzip: CompressionTypes.GZIP }[codec]
  if (compression === undefined) throw new Error(`codec must be none or gzip, but is ${codec}`)
  const producer = kafka.producer({ idempotent: true, createPartitioner: Partitioners.DefaultPartitioner })
  await producer.connect()
  const partitionCount = await fetchPartitionCount()
  let incompleteLine = ''
  // kafkajs does not batch across calls, so the input is sent in chunks.
  for await (const chunk of process.stdin.setEncoding('ascii')) {
    const lines = (incompleteLine + chunk).split('\n')
    incompleteLine = lines.pop()
    const batches = Array.from({ length: partitionCount }, () => [])
    for (const [key, value] of lines.map(line => line.split(' '))) {
      const partition = Number(key) % partitionCount
      batches[partition].push({ partition, key, value })
    }
    // One call per partition. A retry in kafkajs 2.2.4 skips the brokers that have answered the call, so it drops the
    // records of a partition whose leadership has moved to one of them, and reports success.
    await Promise.all(batches.filter(messages => messages.length > 0).map(messages => producer.send({ topic, compression, messages })))
  }
  await producer.disconnect()
}

async function fetchPartitionCount() {
  const admin = kafka.admin()
  await admin.connect()
  const { topics } = await admin.fetchTopicMetadata({ topics: [topic] })
  await admin.disconnect()
  return topics[0].partitions.length
}

async function consumeRecords(recordCount) {
  let remainingCount = Number(recordCount)
  const { promise: stopRequested, requestStop } = createStopSignal()
  process.on('SIGTERM', requestStop)
  const consumer = kafka.consumer({ groupId: topic, maxWaitTimeInMs: 500 })
  await consumer.connect()
  await consumer.subscribe({ topic, fromBeginning: true })
  await consumer.run({
    autoCommitInterval: 500,
    eachBatch: async ({ batch: { partition, messages } }) => {
      process.stdout.write(messages.map(({ offset, key, value }) => `${partition} ${offset} ${key} ${value}\n`).join(''))
      remainingCount -= messages.length
      if (remainingCount <= 0) requestStop()
    },
  })
  await stopRequested
  await consumer.disconnect()
}

function createStopSignal() {
  let requestStop
  return { promise: new Promise(resolve => (requestStop = resolve)), requestStop }
}

const modes = { produce: produceRecords, consume: consumeRecords }
modes[mode](argument).catch(error => {
  console.error(error)
  process.exit(1)
})
