#pragma once

#include <thread>

#include "backup/repository.h"
#include "sim/blocking_process.h"

namespace twinstore::sim {

// Runs an operator's command, and suspends it before one of its steps. A step is a request to the cluster, or
// a write to the backup's store. It must outlive the simulation's last event.
class InterruptibleCommand final : private HttpClient {
 public:
  using Program = std::function<Result<>(Client&, Repository&)>;

  // `program` gets the backup without a key at `location`. It runs `step_limit` steps before it is suspended.
  InterruptibleCommand(Cluster& cluster, const std::string& location, int step_limit, Program program)
      : step_limit_(step_limit),
        process_(
            cluster, "command", kNorth, [this, &cluster, location, program = std::move(program)](Client&) {
              network_ = &cluster.get_http_network().add_client(process_.get_machine());
              client_.emplace(process_.get_machine(), static_cast<HttpClient&>(*this),
                              cluster.make_client_config(kNorth), ClientOptions{.route_to_owners = false});
              result_ =
                  Repository::open(location, std::make_unique<Store>(*this, open_directory_store(location)),
                                   ObjectCipher::make_keyless())
                      .and_then([&](Repository repository) { return program(*client_, repository); });
            }) {}

  // Empty until the program has returned.
  [[nodiscard]] const std::optional<Result<>>& get_result() const { return result_; }
  [[nodiscard]] bool is_suspended() const { return step_count_ > step_limit_; }
  void crash() { process_.crash(); }
  void resume() {
    step_limit_ = INT_MAX;
    for (Task& task : std::exchange(held_requests_, {})) process_.get_machine().post(std::move(task));
  }

 private:
  class Store final : public ObjectStore {
   public:
    Store(InterruptibleCommand& command, std::unique_ptr<ObjectStore> store)
        : command_(command), store_(std::move(store)) {}

    [[nodiscard]] std::string get_address() const override { return store_->get_address(); }
    Result<std::unique_ptr<ObjectStore>> pin_location() override {
      return store_->pin_location().map(
          [&](std::unique_ptr<ObjectStore> pinned) -> std::unique_ptr<ObjectStore> {
            return std::make_unique<Store>(command_, std::move(pinned));
          });
    }
    Result<std::vector<std::string>> list_names(const std::string& prefix,
                                                const std::string& start_after) override {
      return store_->list_names(prefix, start_after);
    }
    Result<std::vector<std::string>> sample_names() override { return store_->sample_names(); }
    Result<std::string> read_object(const std::string& name) override { return store_->read_object(name); }
    Result<> create_location() override { return begin_step().create_location(); }
    Result<> create_object(const std::string& name, std::string_view bytes) override {
      return begin_step().create_object(name, bytes);
    }
    Result<> replace_object(const std::string& name, std::string_view expected_bytes,
                            std::string_view bytes) override {
      return begin_step().replace_object(name, expected_bytes, bytes);
    }
    Result<> remove_object(const std::string& name) override { return begin_step().remove_object(name); }

   private:
    ObjectStore& begin_step() {
      for (++command_.step_count_; command_.is_suspended();) std::this_thread::sleep_for(10ms);
      return *store_;
    }

    InterruptibleCommand& command_;
    const std::unique_ptr<ObjectStore> store_;
  };

  void send(const std::string& origin, HttpRequest request, Duration timeout,
            Completion<HttpResponse> done) override {
    ++step_count_;
    if (!is_suspended()) return network_->send(origin, std::move(request), timeout, std::move(done));
    held_requests_.emplace_back([=, this] { network_->send(origin, request, timeout, done); });
  }

  int step_limit_;
  int step_count_ = 0;
  std::vector<Task> held_requests_;
  HttpClient* network_ = nullptr;
  std::optional<Result<>> result_;
  BlockingProcess process_;
  std::optional<Client> client_;
};

}  // namespace twinstore::sim
