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

class TimedObjectStore final : public ObjectStore {
 public:
  TimedObjectStore(std::shared_ptr<ObjectStore> store, Duration timeout,
                   std::shared_ptr<std::atomic<int>> thread_count)
      : store_(std::move(store)), timeout_(timeout), thread_count_(std::move(thread_count)) {}

  [[nodiscard]] std::string get_address() const override { return store_->get_address(); }

  [[nodiscard]] Result<std::string> read_instance_id() const override {
    return run_call(timeout_, &ObjectStore::read_instance_id);
  }

  Result<> check_features() override { return run_call(timeout_, &ObjectStore::check_features); }
  Result<> create_location() override { return run_call(timeout_, &ObjectStore::create_location); }

  Result<std::unique_ptr<ObjectStore>> pin_location() override {
    return run_call(timeout_, &ObjectStore::pin_location)
        .map([&](std::unique_ptr<ObjectStore> pinned) -> std::unique_ptr<ObjectStore> {
          return std::make_unique<TimedObjectStore>(std::move(pinned), timeout_, thread_count_);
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
    if (*thread_count_ < kMaxThreadCount) {
      ++*thread_count_;
      std::packaged_task<Value()> task(std::bind_front(method, store_, std::move(arguments)...));
      std::future<Value> result = task.get_future();
      std::thread([task = std::move(task), thread_count = thread_count_]() mutable {
        task();
        --*thread_count;
      }).detach();
      if (result.wait_for(timeout) == std::future_status::ready) return result.get();
    }
    return make_error(ErrorCode::kUnavailable,
                      "{} has not answered within {:g} s; check its file system, or raise --store-timeout",
                      get_address(), timeout / 1.0s);
  }

  const std::shared_ptr<ObjectStore> store_;
  const Duration timeout_;
  // Shared with the pinned stores.
  const std::shared_ptr<std::atomic<int>> thread_count_;
};

}  // namespace

std::unique_ptr<ObjectStore> add_store_timeout(std::unique_ptr<ObjectStore> store, Duration timeout) {
  return std::make_unique<TimedObjectStore>(std::move(store), timeout, std::make_shared<std::atomic<int>>());
}

}  // namespace twinstore
