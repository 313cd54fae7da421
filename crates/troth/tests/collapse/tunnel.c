// tunnel SERVERS LOADS ADDRESSES_PER_LOAD QUEUE_S FIXED_WEIGHT PACKETS_PER_S...
// One network namespace for each host, joined only to each other. Server i is 10.88.0.(1 + i), and load j is 10.88.0.(101 + j).
// Servers see load j as 10.(101 + j).x.y, each address in a /24 of its own. Sites are 80 ms apart and 50 ms from the load. All packets between a server and its
// visitors wait in one queue. Those between servers and those of the publishers' file do not shrink with the load. If FIXED_WEIGHT is 0
// they pass the queue. Otherwise they wait in it too, and each counts as that part of a packet.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <sched.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <time.h>
#include <unistd.h>

enum { SYN, SYN_AGAIN, SYNACK, SYNACK_AGAIN, RESET, FIN, ACK, DATA, DATA_AGAIN, UDP, HANDSHAKES, USED, DROPPED, PEER, KINDS };
enum { HEAP = 1 << 22, HOSTS = 64 };
typedef struct { double at, weight; long number; int to, must_queue, length; unsigned char bytes[]; } Packet;
typedef struct { uint32_t first, next[2]; uint8_t was_acked, turns; } Flow;
static Packet *heap[HEAP];
static Flow *flows;
static int packets, servers, hosts, addresses;
static double free_at[HOSTS], busy[HOSTS], packet_s[HOSTS], queue_s, fixed_weight;
static long counts[KINDS], numbered;

static double now(clockid_t clock) {
  struct timespec time;
  clock_gettime(clock, &time);
  return time.tv_sec + time.tv_nsec / 1e9;
}

static int before(Packet *a, Packet *b) { return a->at < b->at || (a->at == b->at && a->number < b->number); }

static void push(Packet *packet) {
  int place = packets++;
  for (; place && before(packet, heap[(place - 1) / 2]); place = (place - 1) / 2) heap[place] = heap[(place - 1) / 2];
  heap[place] = packet;
}

static Packet *pop(void) {
  Packet *first = heap[0], *last = heap[--packets];
  int place = 0;
  for (int child; (child = 2 * place + 1) < packets; place = child) {
    child += child + 1 < packets && before(heap[child + 1], heap[child]);
    if (!before(heap[child], last)) break;
    heap[place] = heap[child];
  }
  heap[place] = last;
  return first;
}

static int queue(int server, Packet *packet) {
  if (free_at[server] - packet->at > queue_s) return counts[DROPPED]++, 0;
  packet->at = free_at[server] = (free_at[server] > packet->at ? free_at[server] : packet->at) + packet->weight * packet_s[server];
  busy[server] += packet->weight * packet_s[server];
  return 1;
}

static int word(unsigned char *at) { return at[0] << 8 | at[1]; }

static void amend(unsigned char *sum, unsigned char *old, unsigned char *new) {
  uint32_t value = (~word(sum) & 0xffff) + (~word(old) & 0xffff) + (~word(old + 2) & 0xffff) + word(new) + word(new + 2);
  while (value >> 16) value = (value & 0xffff) + (value >> 16);
  sum[0] = ~value >> 8, sum[1] = ~value;
}

static void readdress(unsigned char *ip, int offset, unsigned char *new) {
  amend(ip + 10, ip + offset, new);
  amend(ip + 20 + (ip[9] == 6 ? 16 : 6), ip + offset, new);
  memcpy(ip + offset, new, 4);
}

static void count(unsigned char *ip, int length, Flow *flow, int from_server) {
  if (ip[9] != 6) return (void)counts[UDP]++;
  unsigned char *tcp = ip + 20, flags = tcp[13];
  uint32_t sequence = (uint32_t)word(tcp + 4) << 16 | word(tcp + 6), bytes = length - 20 - 4 * (tcp[12] >> 4);
  if (flags & 4) counts[RESET]++;
  else if (flags & 2 && !from_server && flow->first == sequence) counts[SYN_AGAIN]++;
  else if (flags & 2 && !from_server) counts[SYN]++, *flow = (Flow){sequence, {sequence + 1}};
  else if (flags & 2) counts[flow->was_acked ? SYNACK_AGAIN : SYNACK]++, flow->was_acked = 1, flow->next[1] = sequence + 1;
  else if (!bytes) counts[flags & 1 ? FIN : ACK]++;
  else if ((int32_t)(sequence + bytes - flow->next[from_server]) <= 0) counts[DATA_AGAIN]++;
  else {
    counts[DATA]++, flow->next[from_server] = sequence + bytes;
    // The turns are the client's hello, the server's, the first request and its reply.
    if (flow->turns < 4 && flow->turns % 2 == from_server && (flow->turns != 3 || bytes > 900))
      flow->turns++, counts[HANDSHAKES] += flow->turns == 2, counts[USED] += flow->turns == 4;
  }
}

static void take(int from, unsigned char *ip, int length) {
  if (ip[0] != 0x45 || (ip[9] != 6 && ip[9] != 17) || ip[16] != 10 || packets == HEAP) return;
  int to = ip[17] == 88 ? ip[19] - 1 : servers + ip[17] - 101, is_out = from < servers;
  if (to < 0 || to >= hosts || (!is_out && to >= servers)) return;
  Packet *packet = malloc(sizeof *packet + length);
  *packet = (Packet){now(CLOCK_MONOTONIC), 1, numbered++, to, 0, length};
  ip = memcpy(packet->bytes, ip, length);
  if (is_out && to < servers) {
    counts[PEER]++, packet->weight = fixed_weight, packet->must_queue = fixed_weight > 0;
    if (packet->must_queue && !queue(from, packet)) return free(packet);
    return packet->at += from / 4 == to / 4 ? 0.0005 : 0.040, push(packet);
  }
  int server = is_out ? from : to, load = (is_out ? to : from) - servers, port = word(ip + (is_out ? 22 : 20));
  int alias = 1 + port / 2 % addresses, is_file = ip[9] == 6 && word(ip + (is_out ? 20 : 22)) == 7449;
  int passes = is_file && !fixed_weight;
  if (is_file) packet->weight = fixed_weight;
  if (is_out) readdress(ip, 16, (unsigned char[]){10, 88, 0, 101 + load});
  else readdress(ip, 12, (unsigned char[]){10, 101 + load, alias, 1 + (alias >> 8)});
  if (!is_file) count(ip, length, &flows[(load * servers + server) * 65536L + port], is_out);
  if (is_out && !passes && !queue(server, packet)) return free(packet);
  packet->must_queue = !is_out && !passes, packet->at += 0.025, push(packet);
}

int main(int argc, char **argv) {
  servers = atoi(argv[1]), hosts = servers + atoi(argv[2]), addresses = atoi(argv[3]), queue_s = atof(argv[4]), fixed_weight = atof(argv[5]);
  for (int server = 0; server < servers; server++) packet_s[server] = 1 / atof(argv[6 + server]);
  flows = calloc((hosts - servers) * servers * 65536L, sizeof *flows);
  struct pollfd links[HOSTS];
  for (int host = 0; host < hosts; host++) {
    if (unshare(CLONE_NEWNET)) return perror("unshare"), 1;
    struct ifreq request = {.ifr_name = "link", .ifr_flags = IFF_TUN | IFF_NO_PI};
    links[host] = (struct pollfd){open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC), POLLIN, 0};
    if (ioctl(links[host].fd, TUNSETIFF, &request)) return perror("tun"), 1;
    char command[400];
    sprintf(command, "ip link set lo up && ip addr add 10.88.0.%d/8 dev link && ip link set dev link mtu 60000 txqueuelen 20000 up"
            " && sysctl -qw net.ipv4.tcp_tw_reuse=1 net.ipv4.ip_local_port_range='16384 65535' net.ipv4.tcp_no_metrics_save=1",
            host < servers ? 1 + host : 101 + host - servers);
    if (system(command)) return 1;
    printf("%d ", open("/proc/self/ns/net", O_RDONLY | O_CLOEXEC));
  }
  puts(""), fflush(stdout);

  static unsigned char buffer[65536];
  for (long second = now(CLOCK_REALTIME), end = second + 3600; second < end; usleep(400)) {
    poll(links, hosts, 0);
    for (int from = 0; from < hosts; from++)
      for (int length; links[from].revents && (length = read(links[from].fd, buffer, sizeof buffer)) > 0;) take(from, buffer, length);
    for (double time = now(CLOCK_MONOTONIC); packets && heap[0]->at <= time;) {
      Packet *packet = pop();
      if (!packet->must_queue) (void)!write(links[packet->to].fd, packet->bytes, packet->length), free(packet);
      else if (packet->must_queue = 0, queue(packet->to, packet)) push(packet);
      else free(packet);
    }
    if ((long)now(CLOCK_REALTIME) > second) {
      printf("%ld", second);
      for (int kind = 0; kind < KINDS; kind++) printf(" %ld", counts[kind]), counts[kind] = 0;
      for (int server = 0; server < servers; server++)
        printf(" %.3f %.3f", busy[server], free_at[server] - now(CLOCK_MONOTONIC)), busy[server] = 0;
      puts(""), fflush(stdout);
      second = now(CLOCK_REALTIME);
    }
  }
}
