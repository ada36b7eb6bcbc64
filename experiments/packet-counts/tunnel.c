// Returns each packet of the TUN device "tunnel" with swapped addresses after a delay, and prints counts by kind each second.
// Usage: tunnel THREAD_COUNT DELAY_US FIRST_PORT. The 32 ports from FIRST_PORT are the brokers' listeners.
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <time.h>
#include <unistd.h>

enum { OTHER, PRODUCE, FETCH, REPLICATION, PROBE, KIND_COUNT };
enum { PURE_ACK, PARTIAL, PUSH, BYTES, COUNTER_COUNT };
enum { PORT_COUNT = 32, MAX_PACKET_BYTES = 65536, RING_BYTES = 16 << 20, SLOT_COUNT = 16384 };
static const char *KIND_NAMES[] = {"other", "produce", "fetch", "replication", "probe"};
static uint8_t kinds[PORT_COUNT][65536];
static long counters[KIND_COUNT][2][COUNTER_COUNT], delay_ns;
static int first_port;

static long get_time_ns(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec * 1000000000L + now.tv_nsec;
}

static void count_packet(const uint8_t *packet, int size) {
  if (packet[0] >> 4 != 4 || packet[9] != 6) return;
  const uint8_t *tcp = packet + (packet[0] & 15) * 4, *payload = tcp + (tcp[12] >> 4) * 4;
  int source = tcp[0] << 8 | tcp[1], target = tcp[2] << 8 | tcp[3], length = packet + size - payload;
  int from_listener = source >= first_port && source < first_port + PORT_COUNT;
  unsigned port_index = (from_listener ? source : target) - first_port;
  if (port_index >= PORT_COUNT) return;
  uint8_t *kind = &kinds[port_index][from_listener ? target : source];
  if (tcp[13] & 2) *kind = OTHER;
  if (*kind == OTHER && !from_listener) {
    int prefix_length = length < 200 ? length : 200;
    if (memmem(payload, prefix_length, "multiplex/", 10)) *kind = REPLICATION;
    if (memmem(payload, prefix_length, "peer-probes", 11)) *kind = PROBE;
    if (memmem(payload, prefix_length, "load-producer", 13)) *kind = PRODUCE;
    if (memmem(payload, prefix_length, "load-consumer", 13)) *kind = FETCH;
  }
  long *row = counters[*kind][from_listener];
  __atomic_add_fetch(&row[length == 0 ? PURE_ACK : tcp[13] & 8 ? PUSH : PARTIAL], 1, __ATOMIC_RELAXED);
  __atomic_add_fetch(&row[BYTES], length, __ATOMIC_RELAXED);
}

static void *forward_packets(void *argument) {
  struct pollfd device = {(int) (long) argument, POLLIN, 0};
  struct { uint8_t *packet; int size; long due_ns; } *slots = calloc(SLOT_COUNT, sizeof *slots);
  uint8_t *ring = malloc(RING_BYTES + MAX_PACKET_BYTES);
  long head = 0, tail = 0, position = 0, queued_bytes = 0;
  for (;;) {
    while (tail - head < SLOT_COUNT && queued_bytes < RING_BYTES - 2 * MAX_PACKET_BYTES) {
      uint8_t *packet = ring + position, address[4];
      int size = read(device.fd, packet, MAX_PACKET_BYTES);
      if (size <= 0) break;
      count_packet(packet, size);
      memcpy(address, packet + 12, 4), memcpy(packet + 12, packet + 16, 4), memcpy(packet + 16, address, 4);
      slots[tail++ % SLOT_COUNT] = (typeof(*slots)){packet, size, get_time_ns() + delay_ns};
      queued_bytes += size;
      position = position + size < RING_BYTES ? position + size : 0;
    }
    for (long now_ns = get_time_ns(); head < tail && slots[head % SLOT_COUNT].due_ns <= now_ns; head++) {
      if (write(device.fd, slots[head % SLOT_COUNT].packet, slots[head % SLOT_COUNT].size) < 0) perror("write");
      queued_bytes -= slots[head % SLOT_COUNT].size;
    }
    // While packets are queued, a fixed period batches the reads.
    struct timespec period = {0, 100000};
    ppoll(&device, head == tail, head == tail ? NULL : &period, NULL);
  }
}

int main(int argument_count, char **arguments) {
  if (argument_count != 4) return 2;
  delay_ns = atol(arguments[2]) * 1000, first_port = atoi(arguments[3]);
  for (int index = 0; index < atoi(arguments[1]); index++) {
    struct ifreq request = {.ifr_name = "tunnel", .ifr_flags = IFF_TUN | IFF_NO_PI | IFF_MULTI_QUEUE};
    long descriptor = open("/dev/net/tun", O_RDWR | O_NONBLOCK);
    if (ioctl(descriptor, TUNSETIFF, &request)) return perror("TUNSETIFF"), 1;
    pthread_t thread;
    pthread_create(&thread, NULL, forward_packets, (void *) descriptor);
  }
  for (;;) {
    usleep(100000);
    struct timespec now;
    clock_gettime(CLOCK_REALTIME, &now);
    printf("{\"time\": %ld.%03ld", now.tv_sec, now.tv_nsec / 1000000);
    for (int kind = 0; kind < KIND_COUNT; kind++)
      for (int side = 0; side < 2; side++) {
        long *row = counters[kind][side];
        printf(", \"%s %s\": [%ld, %ld, %ld, %ld]", KIND_NAMES[kind], side ? "listener" : "connector", row[PUSH],
               row[PARTIAL], row[PURE_ACK], row[BYTES]);
      }
    puts("}"), fflush(stdout);
  }
}
