#include <atomic>
#include <future>
#include <thread>

#include "backup/object_store.h"

namespace twinstore {
namespace {

// Each call that has timed out keeps its thread until the store answers.
constexpr int kMaxThreadCount = 1024;
// A listing may have a million names.
constexpr int kListingTimeoutFactor = 10;

// Shared by a store and its pinned stores.
struct CallCounts {
  std::atomic<int> thread_count = 0;
  // The writes that have timed out and still run. Every call fails meanwhile, because its caller could plan a
  // write from a state that one of them then changes.
  std::atomic<int> late_write_count = 0;
};

class TimedObjectStore final : public ObjectStore {
 public:
  TimedObjectStore(std::shared_ptr<ObjectStore> store, Duration timeout, std::shared_ptr<CallCounts> counts)
      : store_(std::move(store)), timeout_(timeout), counts_(std::move(counts)) {}

  [[nodiscard]] std::string get_address() const override { return store_->get_address(); }

  [[nodiscard]] Result<std::string> read_instance_id() const override {
    return run_call(timeout_, &ObjectStore::read_instance_id);
  }

  Result<> check_features() override { return run_call(timeout_, &ObjectStore::check_features); }
  Result<> create_location() override { return run_call(timeout_, &ObjectStore::create_location); }

  Result<std::unique_ptr<ObjectStore>> pin_location() override {
    return run_call(timeout_, &ObjectStore::pin_location)
        .map([&](std::unique_ptr<ObjectStore> pinned) -> std::unique_ptr<ObjectStore> {
          return std::make_unique<TimedObjectStore>(std::move(pinned), timeout_, counts_);
        });
  }

  Result<std::vector<std::string>> list_names(const std::string& prefix,
                                              const std::string& start_after) override {
    return run_call(kListingTimeoutFactor * timeout_, &ObjectStore::list_names, prefix, start_after);
  }

  Result<std::vector<std::string>> sample_names() override {
    return run_call(timeout_, &ObjectStore::sample_names);
  }

  Result<std::string> read_object(const std::string& name) override {
    return run_call(timeout_, &ObjectStore::read_object, name);
  }

  Result<> create_object(const std::string& name, std::string_view bytes) override {
    return run_call(timeout_, &ObjectStore::create_object, name, std::string(bytes));
  }

  Result<> replace_object(const std::string& name, std::string_view expected_bytes,
                          std::string_view bytes) override {
    return run_call(timeout_, &ObjectStore::replace_object, name, std::string(expected_bytes),
                    std::string(bytes));
  }

  Result<> remove_object(const std::string& name) override {
    return run_call(timeout_, &ObjectStore::remove_object, name);
  }

 private:
  // The call may outlast this object, so it owns `arguments`.
  template <typename Method, typename... Arguments>
  std::invoke_result_t<Method, ObjectStore&, Arguments...> run_call(Duration timeout, Method method,
                                                                    Arguments... arguments) const {
    using Value = std::invoke_result_t<Method, ObjectStore&, Arguments...>;
    if (counts_->thread_count < kMaxThreadCount && counts_->late_write_count == 0) {
      ++counts_->thread_count;
      std::packaged_task<Value()> task(std::bind_front(method, store_, std::move(arguments)...));
      std::future<Value> result = task.get_future();
      // Set by the end of the call, or by its timeout.
      const auto has_ended = std::make_shared<std::atomic<bool>>();
      // Only the writes return no value.
      constexpr int kWriteCount = std::is_same_v<Value, Result<>> ? 1 : 0;
      std::thread([task = std::move(task), counts = counts_, has_ended]() mutable {
        task();
        if (has_ended->exchange(true)) counts->late_write_count -= kWriteCount;
        --counts->thread_count;
      }).detach();
      if (result.wait_for(timeout) == std::future_status::ready || has_ended->exchange(true))
        return result.get();
      counts_->late_write_count += kWriteCount;
    }
    return make_error(ErrorCode::kUnavailable,
                      "{} has not answered within {:g} s; check its file system, or raise --store-timeout",
                      get_address(), timeout / 1.0s);
  }

  const std::shared_ptr<ObjectStore> store_;
  const Duration timeout_;
  const std::shared_ptr<CallCounts> counts_;
};

}  // namespace

std::unique_ptr<ObjectStore> add_store_timeout(std::unique_ptr<ObjectStore> store, Duration timeout) {
  return std::make_unique<TimedObjectStore>(std::move(store), timeout, std::make_shared<CallCounts>());
}

}  // namespace twinstore
