// Preloaded into a node, to give it the machine that the file $MACHINE describes. See machine.rs.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <ftw.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sched.h>
#include <signal.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/vfs.h>
#include <time.h>
#include <unistd.h>

#if defined(__x86_64__)
#define ARGUMENT(context, n) (context)->uc_mcontext.gregs[(n) ? REG_RSI : REG_RDI]
#define RESULT(context) (context)->uc_mcontext.gregs[REG_RAX]
#else
#define ARGUMENT(context, n) (context)->uc_mcontext.regs[n]
#define RESULT(context) (context)->uc_mcontext.regs[0]
#endif

#define REAL(name) \
    static __typeof__(name) *real; \
    if (!real) real = dlsym(RTLD_NEXT, #name)

// In the order of `Setting`.
static volatile struct {
    long processors, open_files, disk_bytes, no_inodes, no_threads, refused_threads, suspended_ns, over_quota, threads;
    long stopped_clock, held_syncs, waiting_syncs, slow_log_writes;
} unset, *machine = &unset;

int clock_gettime(clockid_t clock, struct timespec *time) {
    REAL(clock_gettime);
    int status = real(clock, time);
    if (clock == CLOCK_MONOTONIC || clock == CLOCK_MONOTONIC_RAW || clock == CLOCK_MONOTONIC_COARSE) {
        long ns = time->tv_sec * 1000000000 + time->tv_nsec - machine->suspended_ns;
        *time = (struct timespec){ns / 1000000000, ns % 1000000000};
    }
    if (clock == CLOCK_REALTIME && machine->stopped_clock) *time = (struct timespec){machine->stopped_clock, 0};
    return status;
}

int pthread_create(pthread_t *thread, const pthread_attr_t *attributes, void *(*run)(void *), void *argument) {
    REAL(pthread_create);
    struct stat tasks;
    int is_at_limit = machine->threads && !stat("/proc/self/task", &tasks) && (long)tasks.st_nlink - 2 >= machine->threads;
    if (!machine->no_threads && !is_at_limit) return real(thread, attributes, run, argument);
    machine->refused_threads++;
    return EAGAIN;
}

static int open_with(const char *path, int flags, va_list rest) {
    int mode = va_arg(rest, int);
    int refusal = machine->no_inodes ? ENOSPC : machine->over_quota ? EDQUOT : 0;
    if (!refusal || !(flags & O_CREAT) || !access(path, F_OK)) return openat(AT_FDCWD, path, flags, mode);
    errno = refusal;
    return -1;
}

#define OPEN(name) \
    int name(const char *path, int flags, ...) { \
        va_list rest; \
        va_start(rest, flags); \
        int file = open_with(path, flags, rest); \
        va_end(rest); \
        return file; \
    }
OPEN(open)
OPEN(open64)

// In the order of `Syncs`.
static long kind_of_file(int file) {
    char link[32], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    if (readlink(link, path, sizeof path - 1) < 0) abort();
    if (strstr(path, "/stream/commits") && !strstr(path, ".spare")) return 1;
    return strstr(path, "/stream/spools") && !strstr(path, ".index") ? 2 : 3;
}

#define SYNC(name) \
    int name(int file) { \
        REAL(name); \
        long held = machine->held_syncs; \
        if (held && held == kind_of_file(file)) { \
            __sync_fetch_and_add(&machine->waiting_syncs, 1); \
            while (machine->held_syncs == held) usleep(1000); \
            __sync_fetch_and_sub(&machine->waiting_syncs, 1); \
        } \
        return real(file); \
    }
SYNC(fsync)
SYNC(fdatasync)

ssize_t pwrite64(int file, const void *bytes, size_t count, off64_t offset) {
    REAL(pwrite64);
    if (machine->slow_log_writes && kind_of_file(file) == 1) usleep(count * machine->slow_log_writes);
    return real(file, bytes, count, offset);
}

static __thread long used_bytes;

static int count(const char *path, const struct stat *file, int kind, struct FTW *place) {
    if (kind == FTW_F) used_bytes += file->st_blocks * 512;
    return 0;
}

// The node makes this system call without the C library, so it is trapped. The disk holds only the directory asked about.
static void on_statfs(int signal, siginfo_t *info, void *trapped) {
    ucontext_t *context = trapped;
    const char *path = (const char *)ARGUMENT(context, 0);
    struct statfs *disk = (struct statfs *)ARGUMENT(context, 1);
    int saved = errno, file = open(path, O_PATH);
    RESULT(context) = file < 0 || fstatfs(file, disk) ? -errno : 0;
    if (!RESULT(context)) {
        used_bytes = 0;
        nftw(path, count, 8, FTW_PHYS);
        disk->f_blocks = machine->disk_bytes / disk->f_frsize;
        disk->f_bfree = disk->f_bavail = used_bytes < machine->disk_bytes ? disk->f_blocks - used_bytes / disk->f_frsize : 0;
        if (machine->no_inodes) disk->f_ffree = 0;
    }
    close(file);
    errno = saved;
}

static void trap_statfs(void) {
    struct sock_filter filter[] = {
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_statfs, 0, 1),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_TRAP),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
    };
    sigaction(SIGSYS, &(struct sigaction){.sa_sigaction = on_statfs, .sa_flags = SA_SIGINFO}, NULL);
    if (prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) || prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){4, filter}))
        abort();
}

// Nodes that run at once take different ones.
static void keep_processors(void) {
    cpu_set_t allowed;
    sched_getaffinity(0, sizeof allowed, &allowed);
    int all = CPU_COUNT(&allowed);
    for (int processor = 0, place = getpid(); processor < CPU_SETSIZE; processor++)
        if (CPU_ISSET(processor, &allowed) && place++ % all >= machine->processors) CPU_CLR(processor, &allowed);
    sched_setaffinity(0, sizeof allowed, &allowed);
}

__attribute__((constructor)) static void start(void) {
    machine = mmap(NULL, sizeof unset, PROT_READ | PROT_WRITE, MAP_SHARED, open(getenv("MACHINE"), O_RDWR), 0);
    if (machine->processors) keep_processors();
    if (machine->open_files) setrlimit(RLIMIT_NOFILE, &(struct rlimit){machine->open_files, machine->open_files});
    if (machine->disk_bytes) trap_statfs();
}
