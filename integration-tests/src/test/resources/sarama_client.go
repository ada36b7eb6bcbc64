// Produces numbered values with an idempotent producer, then prints what a consumer group reads.
// Arguments: bootstrap servers, topic, value count.
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/Shopify/sarama"
)

type printingHandler struct {
	remainingCount int
	stopConsuming  context.CancelFunc
}

func (*printingHandler) Setup(sarama.ConsumerGroupSession) error   { return nil }
func (*printingHandler) Cleanup(sarama.ConsumerGroupSession) error { return nil }

func (handler *printingHandler) ConsumeClaim(session sarama.ConsumerGroupSession, claim sarama.ConsumerGroupClaim) error {
	for message := range claim.Messages() {
		fmt.Println(string(message.Value))
		session.MarkMessage(message, "")
		if handler.remainingCount--; handler.remainingCount == 0 {
			handler.stopConsuming()
		}
	}
	return nil
}

func exitOnError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func main() {
	brokers, topic := strings.Split(os.Args[1], ","), os.Args[2]
	valueCount, err := strconv.Atoi(os.Args[3])
	exitOnError(err)
	config := sarama.NewConfig()
	config.Version = sarama.V2_1_0_0
	config.Producer.Idempotent = true
	config.Producer.RequiredAcks = sarama.WaitForAll
	config.Producer.Return.Successes = true
	config.Net.MaxOpenRequests = 1
	config.Consumer.Offsets.Initial = sarama.OffsetOldest

	producer, err := sarama.NewSyncProducer(brokers, config)
	exitOnError(err)
	for index := 0; index < valueCount; index++ {
		_, _, err = producer.SendMessage(&sarama.ProducerMessage{Topic: topic, Value: sarama.StringEncoder(strconv.Itoa(index))})
		exitOnError(err)
	}
	exitOnError(producer.Close())

	group, err := sarama.NewConsumerGroup(brokers, topic, config)
	exitOnError(err)
	consumeContext, cancel := context.WithCancel(context.Background())
	handler := &printingHandler{valueCount, cancel}
	for consumeContext.Err() == nil {
		// Sarama 1.22 leaves this retriable JoinGroup error to its caller.
		if err := group.Consume(consumeContext, []string{topic}, handler); err == sarama.ErrOffsetsLoadInProgress {
			time.Sleep(config.Consumer.Group.Rebalance.Retry.Backoff)
		} else {
			exitOnError(err)
		}
	}
	exitOnError(group.Close())
}
