#include "sim/blocking_process.h"

#include <ucontext.h>

#include <condition_variable>
#include <mutex>
#include <set>
#include <thread>

#include "common/check.h"

namespace twinstore::sim {
namespace {

constexpr size_t kStackBytes = 512 << 10;

// A thread of a BlockingProcess. It runs on the simulation's thread, with a stack of its own.
struct Fiber {
  Machine* machine = nullptr;
  Task body;
  std::unique_ptr<char[]> stack = std::make_unique_for_overwrite<char[]>(kStackBytes);
  ucontext_t context{};
  // What it waits for. Null also while it sleeps.
  const void* wait_address = nullptr;
  // Identifies the current wait, so that an earlier wait's timeout has no effect.
  uint64_t wait_count = 0;
  bool has_ended = false;
};
using FiberPointer = std::shared_ptr<Fiber>;

// One for each thread, because a test program also has threads outside the simulation.
struct Scheduler {
  // Those that have neither ended nor crashed, in the order of their start.
  std::vector<FiberPointer> fibers;
  // Their stacks refer to memory that is never freed.
  std::vector<FiberPointer> crashed_fibers;
  FiberPointer current_fiber;
  ucontext_t simulation_context{};
  std::set<const void*> running_once_flags;
};
// Null until the thread's first BlockingProcess. It is never destroyed.
thread_local Scheduler* scheduler = nullptr;

Machine* get_current_machine() {
  return scheduler != nullptr && scheduler->current_fiber ? scheduler->current_fiber->machine : nullptr;
}

// Returns a task that continues the fiber, unless its current wait has ended by then.
Task make_resume_task(const FiberPointer& fiber) {
  return [fiber, wait_count = fiber->wait_count] {
    if (fiber->wait_count != wait_count) return;
    ++fiber->wait_count;
    fiber->wait_address = nullptr;
    scheduler->current_fiber = fiber;
    swapcontext(&scheduler->simulation_context, &fiber->context);
    scheduler->current_fiber = nullptr;
    if (fiber->has_ended) fiber->stack.reset();
  };
}

// Blocks the current fiber until wake_fibers(address) or the timeout.
void wait_on_address(const void* address, std::optional<Duration> timeout = std::nullopt) {
  Fiber& fiber = *scheduler->current_fiber;
  if (timeout) fiber.machine->schedule(*timeout, make_resume_task(scheduler->current_fiber));
  fiber.wait_address = address;
  swapcontext(&fiber.context, &scheduler->simulation_context);
}

void wake_fibers(const void* address) {
  if (scheduler == nullptr) return;
  for (const FiberPointer& fiber : scheduler->fibers) {
    if (fiber->wait_address == address) fiber->machine->post(make_resume_task(fiber));
  }
}

void run_current_fiber() {
  Fiber& fiber = *scheduler->current_fiber;
  std::exchange(fiber.body, nullptr)();
  fiber.has_ended = true;
  std::erase(scheduler->fibers, scheduler->current_fiber);
  wake_fibers(&fiber);
}

// It first runs in a later event.
FiberPointer start_fiber(Machine& machine, Task body) {
  if (scheduler == nullptr) scheduler = new Scheduler();
  const FiberPointer fiber =
      scheduler->fibers.emplace_back(std::make_shared<Fiber>(&machine, std::move(body)));
  getcontext(&fiber->context);
  fiber->context.uc_stack = {.ss_sp = fiber->stack.get(), .ss_size = kStackBytes};
  fiber->context.uc_link = &scheduler->simulation_context;
  makecontext(&fiber->context, run_current_fiber, 0);
  machine.post(make_resume_task(fiber));
  return fiber;
}

}  // namespace

BlockingProcess::BlockingProcess(Cluster& cluster, std::string name, SiteId site, Program program)
    : machine_(cluster.get_world(), 0, std::move(name), site) {
  machine_.start_process();
  client_.emplace(machine_, cluster.get_http_network().add_client(machine_), cluster.make_client_config(site),
                  ClientOptions{.route_to_owners = false});
  start_fiber(machine_, [this, program = std::move(program)] {
    program(*client_);
    machine_.stop_process();
  });
}

BlockingProcess::~BlockingProcess() { crash(); }

void BlockingProcess::crash() {
  machine_.stop_process();
  const auto is_own = [&](const FiberPointer& fiber) { return fiber->machine == &machine_; };
  std::ranges::copy_if(scheduler->fibers, std::back_inserter(scheduler->crashed_fibers), is_own);
  std::erase_if(scheduler->fibers, is_own);
}

// Defines `name`, to which the linker sends every call of `symbol` in this program, and declares real_`name`,
// which is the function of libstdc++, libc or OpenSSL. CMakeLists.txt reads the symbols from these lines.
// clang-format off
#define WRAP_FUNCTION(symbol, Return, name, ...)         \
  Return real_##name(__VA_ARGS__) asm("__real_" symbol); \
  Return name(__VA_ARGS__) asm("__wrap_" symbol);        \
  Return name(__VA_ARGS__)

WRAP_FUNCTION("_ZNSt6thread15_M_start_threadESt10unique_ptrINS_6_StateESt14default_deleteIS1_EEPFvvE",
              void, start_thread, std::thread* thread, std::thread::_State_ptr body, void (*dependency)()) {
  Machine* machine = get_current_machine();
  if (machine == nullptr) return real_start_thread(thread, std::move(body), dependency);
  const std::shared_ptr<std::thread::_State> shared_body = std::move(body);
  // A std::thread holds only its native handle. Here that refers to the fiber, until join_thread() frees it.
  static_assert(sizeof(std::thread) == sizeof(void*));
  *reinterpret_cast<FiberPointer**>(thread) =
      new FiberPointer(start_fiber(*machine, [shared_body] { shared_body->_M_run(); }));
}

WRAP_FUNCTION("_ZNSt6thread4joinEv", void, join_thread, std::thread* thread) {
  if (get_current_machine() == nullptr) return real_join_thread(thread);
  const std::unique_ptr<FiberPointer> fiber(*reinterpret_cast<FiberPointer**>(thread));
  while (!(*fiber)->has_ended) wait_on_address(fiber->get());
  *reinterpret_cast<FiberPointer**>(thread) = nullptr;
}

// A future of std::async joins its thread inside std::call_once.
WRAP_FUNCTION("pthread_once", int, call_once, pthread_once_t* flag, void (*function)()) {
  if (get_current_machine() == nullptr) return real_call_once(flag, function);
  while (scheduler->running_once_flags.contains(flag)) wait_on_address(flag);
  // `function` may block, so it must not run inside libc.
  static thread_local bool is_first_call = false;
  is_first_call = false;
  const int status = real_call_once(flag, [] { is_first_call = true; });
  if (!is_first_call) return status;
  scheduler->running_once_flags.insert(flag);
  function();
  scheduler->running_once_flags.erase(flag);
  wake_fibers(flag);
  return status;
}

// A future calls this one without a timeout, unless its deadline is on the wall clock.
WRAP_FUNCTION("_ZNSt28__atomic_futex_unsigned_base19_M_futex_wait_untilEPjjbNSt6chrono8durationIlSt5ratioILl1ELl1EEEENS2_IlS3_ILl1ELl1000000000EEEE",
              bool, wait_on_futex, void* futex, unsigned* address, unsigned value, bool has_timeout,
              std::chrono::seconds seconds, Duration nanoseconds) {
  if (get_current_machine() == nullptr)
    return real_wait_on_futex(futex, address, value, has_timeout, seconds, nanoseconds);
  TWINSTORE_CHECK(!has_timeout);
  if (*address == value) wait_on_address(address);
  return true;
}

// Returns false after the deadline.
WRAP_FUNCTION("_ZNSt28__atomic_futex_unsigned_base26_M_futex_wait_until_steadyEPjjbNSt6chrono8durationIlSt5ratioILl1ELl1EEEENS2_IlS3_ILl1ELl1000000000EEEE",
              bool, wait_on_futex_until, void* futex, unsigned* address, unsigned value, bool has_timeout,
              std::chrono::seconds seconds, Duration nanoseconds) {
  const Machine* machine = get_current_machine();
  if (machine == nullptr)
    return real_wait_on_futex_until(futex, address, value, has_timeout, seconds, nanoseconds);
  TWINSTORE_CHECK(has_timeout);
  if (*address != value) return true;
  const Duration timeout = seconds + nanoseconds - machine->now();
  if (timeout > 0ns) wait_on_address(address, timeout);
  return timeout > 0ns;
}

WRAP_FUNCTION("_ZNSt28__atomic_futex_unsigned_base19_M_futex_notify_allEPj",
              void, notify_futex, unsigned* address) {
  wake_fibers(address);
  real_notify_futex(address);
}

WRAP_FUNCTION("_ZNSt18condition_variable4waitERSt11unique_lockISt5mutexE",
              void, wait_on_condition, std::condition_variable* condition, std::unique_lock<std::mutex>& lock) {
  if (get_current_machine() == nullptr) return real_wait_on_condition(condition, lock);
  lock.unlock();
  wait_on_address(condition);
  lock.lock();
}

WRAP_FUNCTION("_ZNSt18condition_variable10notify_allEv",
              void, notify_condition, std::condition_variable* condition) {
  wake_fibers(condition);
  real_notify_condition(condition);
}

WRAP_FUNCTION("nanosleep", int, sleep_for, const timespec* duration, timespec* remainder) {
  if (get_current_machine() == nullptr) return real_sleep_for(duration, remainder);
  wait_on_address(nullptr, duration->tv_sec * 1s + duration->tv_nsec * 1ns);
  return 0;
}

WRAP_FUNCTION("_ZNSt6chrono3_V212steady_clock3nowEv",
              std::chrono::steady_clock::time_point, read_steady_clock) {
  const Machine* machine = get_current_machine();
  return machine == nullptr ? real_read_steady_clock() : std::chrono::steady_clock::time_point(machine->now());
}

WRAP_FUNCTION("_ZNSt6chrono3_V212system_clock3nowEv", std::chrono::system_clock::time_point, read_wall_clock) {
  const Machine* machine = get_current_machine();
  if (machine == nullptr) return real_read_wall_clock();
  return std::chrono::system_clock::time_point(machine->get_wall_micros() * 1us);
}

WRAP_FUNCTION("RAND_bytes", int, generate_random_bytes, unsigned char* bytes, int count) {
  Machine* machine = get_current_machine();
  if (machine == nullptr) return real_generate_random_bytes(bytes, count);
  std::generate_n(bytes, count, [&] { return machine->generate_random(); });
  return 1;
}

// A backup's files need not survive the simulation, and a real sync takes longer than a seed.
WRAP_FUNCTION("fsync", int, sync_file, int descriptor) {
  return get_current_machine() == nullptr ? real_sync_file(descriptor) : 0;
}
// clang-format on

}  // namespace twinstore::sim
