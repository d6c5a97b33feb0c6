#include "sim/blocking_process.h"

#include <semaphore.h>

#include <condition_variable>
#include <mutex>
#include <set>
#include <thread>

#include "common/check.h"

namespace twinstore::sim {
namespace {

// A thread of a BlockingProcess. It runs only while the simulation's thread waits in resume().
class SimulatedThread {
 public:
  explicit SimulatedThread(Machine& machine) : machine(machine) {
    sem_init(&resumed_, 0, 0);
    sem_init(&suspended_, 0, 0);
  }

  // Call from the simulation's thread.
  void resume() {
    sem_post(&resumed_);
    wait_for_semaphore(suspended_);
  }
  // Call these from this thread.
  void wait_for_resume() { wait_for_semaphore(resumed_); }
  void resume_simulation() { sem_post(&suspended_); }

  Machine& machine;
  std::thread::id id;
  // Identifies the current wait, so that an earlier wait's timeout has no effect.
  uint64_t wait_count = 0;

 private:
  static void wait_for_semaphore(sem_t& semaphore) {
    while (sem_wait(&semaphore) != 0) {}
  }

  sem_t resumed_{};
  sem_t suspended_{};
};
using ThreadPointer = std::shared_ptr<SimulatedThread>;

struct Waiter {
  const void* address;
  ThreadPointer thread;
};

struct Scheduler {
  // Guards `waiters`, because threads outside the simulation call wake_threads() too.
  std::mutex mutex;
  std::vector<Waiter> waiters;
  // Those that have not ended.
  std::set<ThreadPointer> threads;
  std::set<const void*> running_once_flags;
};

Scheduler& get_scheduler() {
  // Never destroyed, because the threads of a crashed process still refer to it at exit.
  static auto* const kScheduler = new Scheduler();
  return *kScheduler;
}

// Null outside a simulated thread.
thread_local const ThreadPointer* current_thread = nullptr;

// Blocks the current thread until wake_threads(address) or the timeout. It may also return earlier.
void wait_on_address(const void* address, std::optional<Duration> timeout = std::nullopt) {
  const ThreadPointer& thread = *current_thread;
  Scheduler& scheduler = get_scheduler();
  if (timeout) {
    thread->machine.schedule(*timeout, [thread, wait_count = thread->wait_count] {
      if (thread->wait_count == wait_count) thread->resume();
    });
  }
  std::unique_lock lock(scheduler.mutex);
  scheduler.waiters.push_back({address, thread});
  lock.unlock();
  thread->resume_simulation();
  thread->wait_for_resume();
  ++thread->wait_count;
  lock.lock();
  std::erase_if(scheduler.waiters, [&](const Waiter& waiter) { return waiter.thread == thread; });
}

void wake_threads(const void* address) {
  Scheduler& scheduler = get_scheduler();
  const std::scoped_lock lock(scheduler.mutex);
  for (const Waiter& waiter : scheduler.waiters) {
    if (waiter.address != address) continue;
    waiter.thread->machine.post([thread = waiter.thread, wait_count = waiter.thread->wait_count] {
      if (thread->wait_count == wait_count) thread->resume();
    });
  }
}

// Returns false after a timeout.
bool wait_on_futex(const unsigned* address, unsigned value, std::optional<Duration> timeout) {
  if (*address != value) return true;
  if (timeout && *timeout <= 0ns) return false;
  wait_on_address(address, timeout);
  return true;
}

// The function of a new simulated thread, which first runs in a later event.
class ThreadBody : public std::thread::_State {
 public:
  ThreadBody(ThreadPointer thread, std::thread::_State_ptr body)
      : thread_(std::move(thread)), body_(std::move(body)) {
    get_scheduler().threads.insert(thread_);
    thread_->machine.post([thread = thread_] { thread->resume(); });
  }

  void _M_run() override {
    thread_->wait_for_resume();
    current_thread = &thread_;
    std::exchange(body_, nullptr)->_M_run();
    get_scheduler().threads.erase(thread_);
    wake_threads(thread_.get());
    current_thread = nullptr;
    thread_->resume_simulation();
  }

 private:
  ThreadPointer thread_;
  std::thread::_State_ptr body_;
};

// While it is set, a thread that the simulation's thread starts is a simulated one of this machine.
thread_local Machine* starting_machine = nullptr;

Machine* get_current_machine() { return current_thread ? &(*current_thread)->machine : nullptr; }

}  // namespace

BlockingProcess::BlockingProcess(Cluster& cluster, std::string name, SiteId site, Program program)
    : machine_(cluster.get_world(), 0, std::move(name), site),
      client_((machine_.start_process(), machine_), cluster.get_http_network().add_client(machine_),
              cluster.make_client_config(site), {.route_to_owners = false}) {
  starting_machine = &machine_;
  std::thread([this, program = std::move(program)] {
    program(client_);
    machine_.stop_process();
  }).detach();
  starting_machine = nullptr;
}

BlockingProcess::~BlockingProcess() { crash(); }

void BlockingProcess::crash() {
  machine_.stop_process();
  Scheduler& scheduler = get_scheduler();
  const std::scoped_lock lock(scheduler.mutex);
  std::erase_if(scheduler.waiters, [&](const Waiter& waiter) { return &waiter.thread->machine == &machine_; });
  std::erase_if(scheduler.threads, [&](const ThreadPointer& thread) { return &thread->machine == &machine_; });
}

// The linker sends every call of SYMBOL in this program to the function that is labelled with the wrap
// prefix, and resolves the label with the real prefix to libstdc++, libc or OpenSSL. CMakeLists.txt reads the
// labels from this file.

void start_real_thread(std::thread* thread, std::thread::_State_ptr body, void (*dependency)()) asm(
    "__real__ZNSt6thread15_M_start_threadESt10unique_ptrINS_6_StateESt14default_deleteIS1_EEPFvvE");
void start_thread(std::thread* thread, std::thread::_State_ptr body, void (*dependency)()) asm(
    "__wrap__ZNSt6thread15_M_start_threadESt10unique_ptrINS_6_StateESt14default_deleteIS1_EEPFvvE");
void start_thread(std::thread* thread, std::thread::_State_ptr body, void (*dependency)()) {
  Machine* machine = starting_machine ? starting_machine : get_current_machine();
  if (machine == nullptr) return start_real_thread(thread, std::move(body), dependency);
  const auto simulated = std::make_shared<SimulatedThread>(*machine);
  start_real_thread(thread, std::make_unique<ThreadBody>(simulated, std::move(body)), dependency);
  simulated->id = thread->get_id();
}

void join_real_thread(std::thread* thread) asm("__real__ZNSt6thread4joinEv");
void join_thread(std::thread* thread) asm("__wrap__ZNSt6thread4joinEv");
void join_thread(std::thread* thread) {
  while (current_thread) {
    const std::set<ThreadPointer>& threads = get_scheduler().threads;
    const auto running = std::ranges::find(threads, thread->get_id(), &SimulatedThread::id);
    if (running == threads.end()) break;
    wait_on_address(running->get());
  }
  join_real_thread(thread);
}

// A future of std::async joins its thread inside std::call_once.
int call_real_once(pthread_once_t* flag, void (*function)()) asm("__real_pthread_once");
int call_once(pthread_once_t* flag, void (*function)()) asm("__wrap_pthread_once");
int call_once(pthread_once_t* flag, void (*function)()) {
  if (!current_thread) return call_real_once(flag, function);
  std::set<const void*>& running_flags = get_scheduler().running_once_flags;
  while (!running_flags.insert(flag).second) wait_on_address(flag);
  const int status = call_real_once(flag, function);
  running_flags.erase(flag);
  wake_threads(flag);
  return status;
}

// A future calls this one only without a timeout, unless its deadline is on the wall clock.
bool wait_on_real_futex(void* futex, unsigned* address, unsigned value, bool has_timeout, std::chrono::seconds,
                        std::chrono::nanoseconds) asm(
    "__real__ZNSt28__atomic_futex_unsigned_base19_M_futex_wait_untilEPjjbNSt6chrono8durationIlSt5ratioILl1ELl1EEEENS2_IlS3_ILl1ELl1000000000EEEE");
bool wait_on_untimed_futex(void* futex, unsigned* address, unsigned value, bool has_timeout, std::chrono::seconds,
                        std::chrono::nanoseconds) asm(
    "__wrap__ZNSt28__atomic_futex_unsigned_base19_M_futex_wait_untilEPjjbNSt6chrono8durationIlSt5ratioILl1ELl1EEEENS2_IlS3_ILl1ELl1000000000EEEE");
bool wait_on_untimed_futex(void* futex, unsigned* address, unsigned value, bool has_timeout,
                           std::chrono::seconds seconds, std::chrono::nanoseconds nanoseconds) {
  if (!current_thread) return wait_on_real_futex(futex, address, value, has_timeout, seconds, nanoseconds);
  TWINSTORE_CHECK(!has_timeout);
  return wait_on_futex(address, value, std::nullopt);
}

bool wait_on_real_timed_futex(void* futex, unsigned* address, unsigned value, bool has_timeout, std::chrono::seconds,
                        std::chrono::nanoseconds) asm(
    "__real__ZNSt28__atomic_futex_unsigned_base26_M_futex_wait_until_steadyEPjjbNSt6chrono8durationIlSt5ratioILl1ELl1EEEENS2_IlS3_ILl1ELl1000000000EEEE");
bool wait_on_timed_futex(void* futex, unsigned* address, unsigned value, bool has_timeout, std::chrono::seconds,
                        std::chrono::nanoseconds) asm(
    "__wrap__ZNSt28__atomic_futex_unsigned_base26_M_futex_wait_until_steadyEPjjbNSt6chrono8durationIlSt5ratioILl1ELl1EEEENS2_IlS3_ILl1ELl1000000000EEEE");
bool wait_on_timed_futex(void* futex, unsigned* address, unsigned value, bool has_timeout,
                         std::chrono::seconds seconds, std::chrono::nanoseconds nanoseconds) {
  if (!current_thread) return wait_on_real_timed_futex(futex, address, value, has_timeout, seconds, nanoseconds);
  TWINSTORE_CHECK(has_timeout);
  return wait_on_futex(address, value, seconds + nanoseconds - get_current_machine()->now());
}

void notify_real_futex(unsigned* address) asm("__real__ZNSt28__atomic_futex_unsigned_base19_M_futex_notify_allEPj");
void notify_futex(unsigned* address) asm("__wrap__ZNSt28__atomic_futex_unsigned_base19_M_futex_notify_allEPj");
void notify_futex(unsigned* address) {
  wake_threads(address);
  notify_real_futex(address);
}

void wait_on_real_condition(std::condition_variable* condition, std::unique_lock<std::mutex>& lock) asm(
    "__real__ZNSt18condition_variable4waitERSt11unique_lockISt5mutexE");
void wait_on_condition(std::condition_variable* condition, std::unique_lock<std::mutex>& lock) asm(
    "__wrap__ZNSt18condition_variable4waitERSt11unique_lockISt5mutexE");
void wait_on_condition(std::condition_variable* condition, std::unique_lock<std::mutex>& lock) {
  if (!current_thread) return wait_on_real_condition(condition, lock);
  lock.unlock();
  wait_on_address(condition);
  lock.lock();
}

void notify_real_condition(std::condition_variable* condition) asm("__real__ZNSt18condition_variable10notify_allEv");
void notify_condition(std::condition_variable* condition) asm("__wrap__ZNSt18condition_variable10notify_allEv");
void notify_condition(std::condition_variable* condition) {
  current_thread ? wake_threads(condition) : notify_real_condition(condition);
}

int sleep_in_real_time(const timespec* duration, timespec* remainder) asm("__real_nanosleep");
int sleep_for(const timespec* duration, timespec* remainder) asm("__wrap_nanosleep");
int sleep_for(const timespec* duration, timespec* remainder) {
  if (!current_thread) return sleep_in_real_time(duration, remainder);
  wait_on_address(nullptr, duration->tv_sec * 1s + duration->tv_nsec * 1ns);
  return 0;
}

std::chrono::steady_clock::time_point read_real_steady_clock() asm("__real__ZNSt6chrono3_V212steady_clock3nowEv");
std::chrono::steady_clock::time_point read_steady_clock() asm("__wrap__ZNSt6chrono3_V212steady_clock3nowEv");
std::chrono::steady_clock::time_point read_steady_clock() {
  if (!current_thread) return read_real_steady_clock();
  return std::chrono::steady_clock::time_point(get_current_machine()->now());
}

std::chrono::system_clock::time_point read_real_wall_clock() asm("__real__ZNSt6chrono3_V212system_clock3nowEv");
std::chrono::system_clock::time_point read_wall_clock() asm("__wrap__ZNSt6chrono3_V212system_clock3nowEv");
std::chrono::system_clock::time_point read_wall_clock() {
  if (!current_thread) return read_real_wall_clock();
  return std::chrono::system_clock::time_point(get_current_machine()->get_wall_micros() * 1us);
}

int generate_real_random_bytes(unsigned char* bytes, int count) asm("__real_RAND_bytes");
int generate_random_bytes(unsigned char* bytes, int count) asm("__wrap_RAND_bytes");
int generate_random_bytes(unsigned char* bytes, int count) {
  if (!current_thread) return generate_real_random_bytes(bytes, count);
  std::generate_n(bytes, count, [] { return get_current_machine()->generate_random(); });
  return 1;
}

// A backup's files need not survive the simulation, and a real sync takes longer than a seed.
int sync_real_file(int descriptor) asm("__real_fsync");
int sync_file(int descriptor) asm("__wrap_fsync");
int sync_file(int descriptor) { return current_thread ? 0 : sync_real_file(descriptor); }

}  // namespace twinstore::sim
