// Forwards datagrams from each port + 400 to that port, after the delay in milliseconds that the first argument gives.
#include <arpa/inet.h>
#include <poll.h>
#include <stdlib.h>
#include <time.h>
#define N 65536
struct { double at; int to, size; char data[1500]; } q[N];
double now() { struct timespec t; clock_gettime(CLOCK_MONOTONIC, &t); return t.tv_sec * 1e3 + t.tv_nsec / 1e6; }
int main(int count, char **words) {
  struct pollfd p[64] = {{0, POLLIN}}; struct sockaddr_in a = {AF_INET, 0, {htonl(0x7f000001)}}; unsigned head = 0, tail = 0; int room = 16 << 20;
  for (int i = 1; i < count - 1; i++) {
    p[i] = (struct pollfd){socket(AF_INET, SOCK_DGRAM, 0), POLLIN}; a.sin_port = htons(atoi(words[i + 1]) + 400);
    setsockopt(p[i].fd, SOL_SOCKET, SO_RCVBUFFORCE, &room, sizeof room); bind(p[i].fd, (void *)&a, sizeof a);
  }
  for (;;) {
    poll(p, count - 1, head == tail ? 1000 : 1);
    if (p[0].revents) return 0;
    for (int i = 1; i < count - 1; i++)
      while (p[i].revents && tail - head < N && (q[tail % N].size = recv(p[i].fd, q[tail % N].data, 1500, MSG_DONTWAIT)) >= 0)
        q[tail % N].to = i, q[tail++ % N].at = now() + atoi(words[1]);
    for (; head != tail && q[head % N].at <= now(); head++) {
      a.sin_port = htons(atoi(words[q[head % N].to + 1]));
      sendto(p[q[head % N].to].fd, q[head % N].data, q[head % N].size, 0, (void *)&a, sizeof a);
    }
  }
}
