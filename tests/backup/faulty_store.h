#pragma once

#include <xxhash.h>

#include <map>
#include <mutex>
#include <thread>

#include "backup/object_store.h"

namespace twinstore {

// The objects of a store in memory, and its faults. A fault depends only on the seed, the object's name and
// the number of earlier calls for that name, so read-ahead threads do not change a run.
struct StoreState {
  std::mutex mutex;
  std::map<std::string, std::string> objects;
  // What replace_object() has replaced last, by name.
  std::map<std::string, std::string> previous_objects;
  // Writes that the caller saw fail, and that apply_late_writes() applies.
  std::vector<std::function<Result<>()>> late_writes;
  std::map<std::string, uint64_t> call_counts;
  std::thread::id test_thread = std::this_thread::get_id();
  uint64_t seed = 0;
  uint64_t fault_percent = 0;
  // While it is set, listings and reads deny the objects from this name on that start with "changes-".
  std::string first_hidden_segment;
  bool has_empty_listings = false;
  // By name, the reads to answer correctly, and then the reads to truncate.
  std::map<std::string, std::pair<int, int>> truncated_reads;
  // Writes fail as in a full directory, until an object is removed.
  bool is_full = false;
  uint64_t removal_count = 0;
  // Gets the prefix. It may change `objects`.
  std::function<void(const std::string&)> after_listing = [](const std::string&) {};
  std::function<void()> before_removal = [] {};

  void apply_late_writes() {
    const std::scoped_lock lock(mutex);
    for (const auto& write : std::exchange(late_writes, {})) std::ignore = write();
  }
};

// Its replies are lost, late, truncated or wrong. It honours the conditions of writes, for which a real store
// is probed.
class FaultyStore final : public ObjectStore {
 public:
  FaultyStore(StoreState& state, bool has_faults) : state_(state), has_faults_(has_faults) {}

  [[nodiscard]] std::string get_address() const override { return "memory/"; }
  Result<> create_location() override { return {}; }
  Result<std::unique_ptr<ObjectStore>> pin_location() override {
    return std::make_unique<FaultyStore>(state_, has_faults_);
  }

  Result<std::vector<std::string>> list_names(const std::string& prefix,
                                              const std::string& start_after) override {
    const std::scoped_lock lock(state_.mutex);
    std::vector<std::string> names;
    for (const auto& [name, bytes] : state_.objects) {
      if (name.starts_with(prefix) && name > start_after && !is_hidden(name)) names.push_back(name);
    }
    const uint64_t fault = draw_fault("list " + prefix);
    state_.after_listing(prefix);
    if (state_.has_empty_listings) names.clear();
    if (fault == 0) return names;
    // Nothing can find a marker that both a listing and the reads deny, so this listing only fails.
    if (fault % 4 == 0 || names.empty() || prefix == "restore-") return make_outage();
    const auto position = names.begin() + static_cast<ptrdiff_t>(fault / 4 % names.size());
    if (fault % 4 == 1) names.clear();
    if (fault % 4 == 2) names.erase(position, names.end());
    if (fault % 4 == 3) names.erase(position);
    return names;
  }

  Result<std::string> read_object(const std::string& name) override {
    const std::scoped_lock lock(state_.mutex);
    const uint64_t fault = draw_fault(name);
    const auto object = state_.objects.find(name);
    if (fault % 5 == 1) return make_outage();
    if (fault % 5 == 2 || object == state_.objects.end() || is_hidden(name))
      return make_error(ErrorCode::kNotFound, "{} does not exist", name);
    auto& [correct_count, truncated_count] = state_.truncated_reads[name];
    const bool is_truncated = correct_count-- <= 0 && truncated_count-- > 0;
    if (fault % 5 == 3 || is_truncated) return object->second.substr(0, object->second.size() / 2);
    if (fault % 5 == 4) {
      const auto previous = state_.previous_objects.find(name);
      return previous == state_.previous_objects.end() ? state_.objects.begin()->second : previous->second;
    }
    return object->second;
  }

  Result<> create_object(const std::string& name, std::string_view bytes) override {
    const std::scoped_lock lock(state_.mutex);
    if (has_faults_ && state_.is_full) return make_full_error();
    const bool is_torn = name.find('/') != std::string::npos && draw_fault("tear " + name) % 4 == 1;
    return apply_write(
        name,
        [&state = state_, name,
         object = std::string(bytes.substr(0, bytes.size() - (is_torn ? 1 : 0)))]() -> Result<> {
          if (state.objects.emplace(name, object).second) return {};
          return make_error(ErrorCode::kAlreadyExists, "{} exists", name);
        });
  }

  Result<> replace_object(const std::string& name, std::string_view expected_bytes,
                          std::string_view bytes) override {
    const std::scoped_lock lock(state_.mutex);
    if (has_faults_ && state_.is_full) return make_full_error();
    return apply_write(name,
                       [&state = state_, name, expected = std::string(expected_bytes),
                        object = std::string(bytes)]() -> Result<> {
                         if (state.objects.at(name) != expected)
                           return make_error(ErrorCode::kAborted, "{} has changed", name);
                         state.previous_objects[name] = std::exchange(state.objects.at(name), object);
                         return {};
                       });
  }

  Result<> remove_object(const std::string& name) override {
    const std::scoped_lock lock(state_.mutex);
    return apply_write(name, [&state = state_, name]() -> Result<> {
      state.before_removal();
      if (state.objects.erase(name) == 0) return {};
      ++state.removal_count;
      state.is_full = false;
      return {};
    });
  }

 private:
  static tl::unexpected<Error> make_outage() { return make_error(ErrorCode::kUnavailable, "no reply"); }
  static tl::unexpected<Error> make_full_error() { return make_error(ErrorCode::kInternal, "no space"); }

  [[nodiscard]] bool is_hidden(const std::string& name) const {
    return has_faults_ && !state_.first_hidden_segment.empty() && name.starts_with("changes-") &&
           name >= state_.first_hidden_segment;
  }

  // 0 if the call has no fault, and otherwise a random number.
  uint64_t draw_fault(const std::string& subject) {
    // Several threads read the catalog, in no fixed order.
    if (!has_faults_ || (subject == "catalog" && std::this_thread::get_id() != state_.test_thread)) return 0;
    const uint64_t hash =
        XXH64(subject.data(), subject.size(), (state_.seed << 32) + state_.call_counts[subject]++);
    // Every other call reads the catalog too, so equal rates would let no step succeed.
    return hash % (subject == "catalog" ? 1000 : 100) < state_.fault_percent ? (hash >> 16) + 1 : 0;
  }

  Result<> apply_write(const std::string& name, std::function<Result<>()> write) {
    const uint64_t fault = draw_fault("write " + name);
    if (fault == 0) return write();
    // It is acknowledged and dropped.
    if (fault % 4 == 0) return {};
    if (fault % 4 == 1) std::ignore = write();
    if (fault % 4 == 2) state_.late_writes.push_back(std::move(write));
    return make_outage();
  }

  StoreState& state_;
  const bool has_faults_;
};

}  // namespace twinstore
