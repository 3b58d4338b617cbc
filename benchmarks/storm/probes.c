// Probes that hedge blindly, in one cheap thread. Usage: probes TOKEN SPAN_MS CONNECTIONS PORT PORT PORT
// Lines on stdin steer them: "probes N", "rows N" (for a batch), "die PROBE", and "silent PROBE MS". It prints a line of JSON each second.
#define _GNU_SOURCE
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <time.h>
#include <unistd.h>

enum { NODES = 3, MOST_PROBES = 20000, MOST_CONNECTIONS = 16, MOST_ROWS = 4000 };
enum { HEDGE_MS = 50, LONGEST_HEDGE_MS = 250, TIMEOUT_MS = 3000, STAY_AWAY_MS = 5000, BACKLOG_SPAN_MS = 1000 };

typedef struct {
  long from, until, sent, hedge_at, wait;
  int first, next, busy; // The last has a bit for each node.
} Lane;

typedef struct {
  enum { CLOSED, IDLE, DIALLING, CALLING } state;
  int fd, node;
  long since;
  Lane *lane; // Null once the batch has a receipt.
  struct Probe *probe;
} Connection;

typedef struct Probe {
  Lane lanes[MOST_CONNECTIONS / 2];
  Connection connections[MOST_CONNECTIONS];
  long until, silent_until, prefers_until, open_from;
  int preferred;
  bool dead;
} Probe;

static Probe probes[MOST_PROBES];
static int rows_by_second[3600];
static int count, rows, span, limit, poller, ports[NODES];
static char *token;
static long now;
static struct Tally { long rows, receipt_ms, late, refused, round_ms, dialled[NODES], won[NODES]; } tally;

static void hang_up(Connection *c) {
  if (c->lane) c->lane->busy &= ~(1 << c->node);
  close(c->fd);
  *c = (Connection){CLOSED};
}

static void post(Connection *c) {
  static char body[MOST_ROWS * 80], request[sizeof body + 1000];
  Lane *lane = c->lane;
  long length = lane->until - lane->from;
  int n = sprintf(body, "{\"source\":\"probe-%ld\",\"from\":%ld,\"until\":%ld,\"rows\":[", c->probe - probes, lane->from, lane->until);
  unsigned long dice = lane->from * MOST_PROBES + (c->probe - probes);
  for (int row = 0; row < rows_by_second[lane->from / 1000 % 3600] * length / span && row < MOST_ROWS; row++) {
    dice = dice * 6364136223846793005 + 1442695040888963407;
    unsigned prefix = (dice >> 48) >> (dice >> 44 & 15);
    n += sprintf(body + n, "%s{\"ts\":%ld,\"target\":\"10.%u.%u.1\",\"rtt_us\":%lu}", row ? "," : "",
                 lane->from + (dice >> 20) % length, prefix >> 8, prefix & 255, 1000 + (dice >> 30) % 90000);
  }
  n = sprintf(request, "POST /v1/streams/measurements/batches HTTP/1.1\r\nHost: braid\r\nAuthorization: Bearer %s\r\n"
                       "Braid-Failover-Ms: 500\r\nContent-Length: %d\r\n\r\n%s]}", token, n + 2, body);
  c->state = CALLING;
  if (send(c->fd, request, n, MSG_NOSIGNAL) != n) hang_up(c);
}

// With every connection in a call, one whose batch has a receipt is given up.
static Connection *find_connection(Probe *p, int node) {
  Connection *best = NULL;
  for (Connection *c = p->connections; c < p->connections + limit; c++) {
    if (c->state == IDLE && c->node == node) return c;
    if (!c->lane && (!best || c->state < best->state || (c->state == best->state && c->since < best->since))) best = c;
  }
  if (best && best->state != CLOSED) hang_up(best);
  return best;
}

static void offer(Probe *p, Lane *lane, int node) {
  Connection *c = find_connection(p, node);
  *c = (Connection){c->state, c->fd, node, now, lane, p};
  lane->busy |= 1 << node;
  if (c->state == IDLE) return post(c);
  c->state = DIALLING;
  c->fd = socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0);
  struct sockaddr_in address = {AF_INET, htons(ports[node]), {htonl(INADDR_LOOPBACK)}};
  connect(c->fd, (struct sockaddr *)&address, sizeof address);
  epoll_ctl(poller, EPOLL_CTL_ADD, c->fd, &(struct epoll_event){EPOLLIN | EPOLLOUT | EPOLLET, {c}});
  tally.dialled[node]++;
}

static void step(Probe *p) {
  for (Lane *lane = p->lanes; lane < p->lanes + (p->open_from ? limit / 2 : 1); lane++) {
    if (!lane->until && !p->dead && now >= p->silent_until && now >= p->until + span) {
      long from = p->until ? p->until : now / span * span - 1;
      p->until = (from + (from + BACKLOG_SPAN_MS < p->silent_until ? BACKLOG_SPAN_MS : span)) / span * span;
      int first = now < p->prefers_until ? p->preferred : (p - probes) % NODES;
      *lane = (Lane){from, p->until, now, now, HEDGE_MS, first, first};
    }
    if (!lane->until || now < lane->hedge_at) continue;
    if (__builtin_popcount(lane->busy) < 2) {
      while (lane->busy & 1 << lane->next) lane->next = (lane->next + 1) % NODES;
      offer(p, lane, lane->next);
      lane->next = (lane->next + 1) % NODES;
    }
    lane->hedge_at = now + lane->wait;
    lane->wait = 2 * lane->wait < LONGEST_HEDGE_MS ? 2 * lane->wait : LONGEST_HEDGE_MS;
  }
}

static void settle(Probe *p, Lane *lane, int node, char *reply) {
  if (!p->open_from) p->open_from = atol(strstr(reply, "\"open_from\":") + 12);
  tally.late += !strstr(reply, "\"late_windows\":[]") && !p->silent_until && lane->from >= p->open_from;
  tally.rows += atol(strstr(reply, "\"saved\":") + 8);
  tally.receipt_ms += now - lane->sent;
  tally.won[node]++;
  if (node != lane->first) p->preferred = node, p->prefers_until = now + STAY_AWAY_MS;
  for (Connection *c = p->connections; c < p->connections + limit; c++)
    if (c->lane == lane) c->lane = NULL;
  *lane = (Lane){0};
  step(p);
}

static void serve(Connection *c, int events) {
  if (c->state == CLOSED) return;
  if (c->state == DIALLING && events == EPOLLOUT) {
    if (c->lane) post(c);
    else c->state = IDLE;
    return;
  }
  if (events == EPOLLOUT) return;
  char reply[4096];
  int n = read(c->fd, reply, sizeof reply - 1);
  if (n <= 0) return hang_up(c);
  reply[n] = 0;
  Lane *lane = c->lane;
  c->state = IDLE;
  c->lane = NULL;
  if (!lane) return;
  lane->busy &= ~(1 << c->node);
  if (atoi(reply + 9) == 200) settle(c->probe, lane, c->node, reply);
  else tally.refused++;
}

static void obey(void) {
  char line[100];
  int probe, millis;
  if (!fgets(line, sizeof line, stdin)) exit(0);
  sscanf(line, "probes %d", &count);
  sscanf(line, "rows %d", &rows);
  if (sscanf(line, "die %d", &probe) == 1) probes[probe].dead = true;
  if (sscanf(line, "silent %d %d", &probe, &millis) == 2) probes[probe].silent_until = now + millis;
}

static void report(void) {
  printf("{\"second\":%ld,\"rows\":%ld,\"receipt_ms\":%ld,\"late\":%ld,\"refused\":%ld,\"round_ms\":%ld,\"dialled\":[%ld,%ld,%ld],\"won\":[%ld,%ld,%ld]}\n",
         now / 1000, tally.rows, tally.receipt_ms, tally.late, tally.refused, tally.round_ms, tally.dialled[0], tally.dialled[1], tally.dialled[2],
         tally.won[0], tally.won[1], tally.won[2]);
  tally = (struct Tally){0};
  rows_by_second[now / 1000 % 3600] = rows;
  for (Probe *p = probes; p < probes + count; p++)
    for (Connection *c = p->connections; c < p->connections + limit; c++)
      if (c->state >= DIALLING && now - c->since >= TIMEOUT_MS) hang_up(c);
}

int main(int argc, char **argv) {
  token = argv[1], span = atoi(argv[2]), limit = atoi(argv[3]);
  for (int node = 0; node < NODES; node++) ports[node] = atoi(argv[4 + node]);
  setbuf(stdin, NULL);
  setbuf(stdout, NULL);
  poller = epoll_create1(0);
  epoll_ctl(poller, EPOLL_CTL_ADD, 0, &(struct epoll_event){EPOLLIN});
  // Each probe has a turn every few milliseconds, and replies are read in between.
  for (long round_at = 0, turn = 0;;) {
    struct epoll_event event;
    struct timespec time;
    int ready = epoll_wait(poller, &event, 1, turn >= count);
    clock_gettime(CLOCK_REALTIME, &time);
    long before = now;
    now = time.tv_sec * 1000 + time.tv_nsec / 1000000;
    if (now / 1000 > before / 1000) report();
    if (ready == 1 && event.data.ptr) serve(event.data.ptr, event.events);
    else if (ready == 1) obey();
    // A flood of replies must not keep the probes from hedging within the time that they declare.
    if (ready != 1 || now > round_at + HEDGE_MS)
      for (int left = 32; left > 0 && turn < count; left--) step(probes + turn++);
    if (turn < count || now < round_at + 4) continue;
    if (round_at && now - round_at > tally.round_ms) tally.round_ms = now - round_at;
    round_at = now, turn = 0;
  }
}
