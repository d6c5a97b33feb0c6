#pragma once

#include <absl/container/btree_map.h>

#include "common/ids.h"
#include "replication/state_machine.h"
#include "twinstore/wire/transaction.pb.h"

namespace twinstore {

// A commit log's unreleased records: the same on every copy at the same log index, so any in-sync member can
// take over with all of them (L9). It writes no cells.
class CommitLogState final : public StateMachine {
 public:
  // The serving owner, which logs every command that is applied meanwhile.
  class Observer {
   public:
    virtual ~Observer() = default;
    // Called after its next record is applied.
    virtual void commit_next_record() = 0;
  };

  void apply(std::string_view command, CellBuffer& cells) override;
  [[nodiscard]] std::string save() const override;
  void restore(const std::string& state) override;
  bool try_fill_gap(const GapEnd& end) override;
  [[nodiscard]] size_t get_retained_bytes() const override { return record_bytes_; }
  [[nodiscard]] uint64_t get_max_version() const override { return max_timestamp_; }
  [[nodiscard]] std::vector<uint64_t> list_versions(std::string_view command) const override;
  [[nodiscard]] std::string make_discard_command(const std::vector<uint64_t>& versions) const override;

  void set_observer(Observer* observer) { observer_ = observer; }
  // Serialized, since only an owner reads them.
  [[nodiscard]] const auto& get_records() const { return records_; }

 private:
  void add_record(Timestamp timestamp, std::string record);
  void merge_state(const std::string& state);

  absl::btree_map<Timestamp, std::string> records_;
  size_t record_bytes_ = 0;
  Timestamp max_timestamp_ = 0;
  Observer* observer_ = nullptr;
};

}  // namespace twinstore
