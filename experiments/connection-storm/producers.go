// Runs idempotent producers with one connection and one partition each, and prints latency histograms per second as JSON.
package main

import (
	"crypto/tls"
	"encoding/binary"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"hash/crc32"
	"io"
	"math/rand"
	"net"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

var (
	bootstrap     = flag.String("bootstrap", "", "comma-separated brokers")
	topic         = flag.String("topic", "topic-0", "topic name")
	producerCount = flag.Int("producers", 1, "connection count")
	interval      = flag.Duration("interval", 10*time.Second, "time between a producer's records")
	startMs       = flag.Int64("start-ms", 0, "epoch time of the first connect")
	duration      = flag.Duration("duration", time.Minute, "time until the report")
	usesTls       = flag.Bool("tls", false, "connect with TLS")
	maxConnecting = flag.Int("max-connecting", 20_000, "limit of producers between connect and first acknowledgment")
	connecting    chan bool
	leaders       atomic.Pointer[[]string]
	startTime     time.Time
	order         = binary.BigEndian
	crcTable      = crc32.MakeTable(crc32.Castagnoli)
	tlsConfig     = &tls.Config{InsecureSkipVerify: true, CurvePreferences: []tls.CurveID{tls.X25519}}
	reportLock    sync.Mutex
	report        = map[string]map[string]int{}
)

const requestTimeout, setupTimeout = 30 * time.Second, 10 * time.Second

func countEvent(name string, key any) {
	reportLock.Lock()
	defer reportLock.Unlock()
	if report[name] == nil {
		report[name] = map[string]int{}
	}
	report[name][fmt.Sprint(key)]++
}

func appendString(buffer []byte, text string) []byte {
	return append(order.AppendUint16(buffer, uint16(len(text))), text...)
}

// sendRequest returns the response body, truncated to maxBytes.
func sendRequest(connection net.Conn, apiKey, version uint16, body []byte, maxBytes int64) ([]byte, error) {
	frame := order.AppendUint16(order.AppendUint16(make([]byte, 4, len(body)+32), apiKey), version)
	frame = append(appendString(order.AppendUint32(frame, 1), "device"), body...)
	order.PutUint32(frame, uint32(len(frame)-4))
	connection.SetDeadline(time.Now().Add(requestTimeout))
	if _, err := connection.Write(frame); err != nil {
		return nil, err
	}
	header := make([]byte, 8)
	if _, err := io.ReadFull(connection, header); err != nil {
		return nil, err
	}
	size := int64(order.Uint32(header)) - 4
	response := make([]byte, min(size, maxBytes))
	if _, err := io.ReadFull(connection, response); err != nil {
		return nil, err
	}
	_, err := io.CopyN(io.Discard, connection, size-int64(len(response)))
	return response, err
}

func openConnection(address string) (net.Conn, error) {
	dialer := &net.Dialer{Timeout: setupTimeout, KeepAlive: -1}
	connection, err := dialer.Dial("tcp", address)
	if err == nil && *usesTls {
		return tls.Client(connection, tlsConfig), nil
	}
	return connection, err
}

func requestMetadata(connection net.Conn, maxBytes int64) ([]byte, error) {
	return sendRequest(connection, 3, 1, appendString(order.AppendUint32(nil, 1), *topic), maxBytes)
}

func storeLeaders(response []byte) {
	readBytes := func(count int) []byte { bytes := response[:count]; response = response[count:]; return bytes }
	readInt := func() int { return int(int32(order.Uint32(readBytes(4)))) }
	readString := func() string { return string(readBytes(max(0, int(int16(order.Uint16(readBytes(2))))))) }
	addresses := map[int]string{}
	for count := readInt(); count > 0; count-- {
		id, host, port, _ := readInt(), readString(), readInt(), readString()
		addresses[id] = fmt.Sprintf("%s:%d", host, port)
	}
	_, _, _ = readBytes(10), readString(), readBytes(1)
	result := make([]string, readInt())
	for range result {
		_, index, leader := readBytes(2), readInt(), readInt()
		result[index] = addresses[leader]
		readBytes(4 * readInt())
		readBytes(4 * readInt())
	}
	if len(result) > 0 {
		leaders.Store(&result)
	}
}

func refreshLeaders() {
	for addresses := strings.Split(*bootstrap, ","); ; time.Sleep(100 * time.Millisecond) {
		connection, err := openConnection(addresses[rand.Intn(len(addresses))])
		for ; err == nil; time.Sleep(500 * time.Millisecond) {
			var response []byte
			if response, err = requestMetadata(connection, 1<<24); err == nil {
				storeLeaders(response)
			}
		}
	}
}

type producer struct {
	partition  int
	producerId uint64
	hasId      bool
	sequence   uint32
	dueTime    time.Time
}

func (p *producer) createProduceRequest() []byte {
	record := append(binary.AppendVarint([]byte{0, 0, 0, 1}, 1000), make([]byte, 1001)...)
	timeMs := uint64(p.dueTime.UnixMilli())
	batch := order.AppendUint64(order.AppendUint64(order.AppendUint64(make([]byte, 6, 1100), timeMs), timeMs), p.producerId)
	batch = order.AppendUint32(order.AppendUint32(order.AppendUint16(batch, 0), p.sequence), 1)
	batch = append(binary.AppendVarint(batch, int64(len(record))), record...)
	body := appendString(order.AppendUint32(order.AppendUint32([]byte{255, 255, 255, 255}, 30_000), 1), *topic)
	body = order.AppendUint32(order.AppendUint32(order.AppendUint32(body, 1), uint32(p.partition)), uint32(len(batch)+21))
	body = append(order.AppendUint32(order.AppendUint64(body, 0), uint32(len(batch)+9)), 255, 255, 255, 255, 2)
	return append(order.AppendUint32(body, crc32.Checksum(batch, crcTable)), batch...)
}

// runConnection sends ApiVersions, Metadata, InitProducerId once, and then records until an error.
func (p *producer) runConnection() error {
	connecting <- true
	var setupEnd sync.Once
	endSetup := func() { setupEnd.Do(func() { <-connecting }) }
	defer endSetup()
	connection, err := openConnection((*leaders.Load())[p.partition])
	if err != nil {
		return err
	}
	defer connection.Close()
	if _, err = sendRequest(connection, 18, 3, []byte("\x00\x07device\x021\x00"), 0); err != nil {
		return err
	}
	if _, err = requestMetadata(connection, 0); err != nil {
		return err
	}
	for !p.hasId {
		response, err := sendRequest(connection, 22, 0, []byte{255, 255, 0, 0, 0, 1}, 16)
		if err != nil {
			return err
		}
		if p.producerId, p.hasId = order.Uint64(response[6:]), order.Uint16(response[4:]) == 0; !p.hasId {
			countEvent("errors", fmt.Sprint("InitProducerId error ", order.Uint16(response[4:])))
			time.Sleep(100 * time.Millisecond)
		}
	}
	for isFirst := true; ; isFirst = false {
		response, err := sendRequest(connection, 0, 3, p.createProduceRequest(), 128)
		if err != nil {
			return err
		}
		if code := order.Uint16(response[14+len(*topic):]); code != 0 {
			return fmt.Errorf("Produce error %d", code)
		}
		if isFirst {
			endSetup()
			countEvent("connected", int(time.Since(startTime).Seconds()))
			defer func() { countEvent("disconnected", int(time.Since(startTime).Seconds())) }()
			p.dueTime = time.Now().Add(time.Duration(rand.Int63n(int64(*interval))))
		} else {
			countEvent(fmt.Sprint(int(p.dueTime.Sub(startTime).Seconds())), time.Since(p.dueTime).Milliseconds())
			p.dueTime = p.dueTime.Add(*interval)
		}
		p.sequence++
		connection.SetReadDeadline(p.dueTime)
		if _, err = connection.Read(response); !errors.Is(err, os.ErrDeadlineExceeded) {
			return fmt.Errorf("closed: %w", err)
		}
	}
}

func (p *producer) runConnections() {
	for backoffMs := 100; ; backoffMs = min(2*backoffMs, 1000) {
		message := p.runConnection().Error()
		countEvent("errors", message[strings.LastIndex(message, ":")+1:])
		time.Sleep(time.Duration(backoffMs/2+rand.Intn(backoffMs)) * time.Millisecond)
	}
}

func main() {
	flag.Parse()
	startTime = time.UnixMilli(*startMs)
	connecting = make(chan bool, *maxConnecting)
	go refreshLeaders()
	for leaders.Load() == nil || time.Now().Before(startTime) {
		time.Sleep(10 * time.Millisecond)
	}
	for index := 0; index < *producerCount; index++ {
		go (&producer{partition: index % len(*leaders.Load()), dueTime: startTime}).runConnections()
	}
	time.Sleep(time.Until(startTime.Add(*duration)))
	reportLock.Lock()
	json.NewEncoder(os.Stdout).Encode(report)
}

func min[T int | int64](a, b T) T {
	if a < b {
		return a
	}
	return b
}

func max(a, b int) int { return -min(-a, -b) }
