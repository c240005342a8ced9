// Preloaded into PostgreSQL, to set its clock back by an hour.

#include <sys/time.h>
#include <time.h>

int gettimeofday(struct timeval *restrict time, void *restrict zone) {
    struct timespec now;
    clock_gettime(CLOCK_REALTIME, &now);
    *time = (struct timeval){now.tv_sec - 3600, now.tv_nsec / 1000};
    return 0;
}
