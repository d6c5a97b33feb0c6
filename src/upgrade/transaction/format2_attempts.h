#pragma once

#include <map>
#include <optional>

#include "common/ids.h"
#include "transaction/command_codec.h"
#include "twinstore/wire/transaction.pb.h"

namespace twinstore {

// What remains in a volume's state of disk format 2, which logged a prepare and a decision for each attempt.
class Format2Attempts {
 public:
  // A commit that another participant may still ask for.
  struct RetainedCommit {
    wire::Format2Decision decision;
    std::vector<VolumeId> participants;
  };

  Format2Attempts() = default;
  explicit Format2Attempts(const wire::VolumeCheckpoint& checkpoint);
  void save(wire::VolumeCheckpoint& checkpoint) const;

  // Both return the writes of a decision that commits.
  std::optional<wire::Commit> apply_command(CommandKind kind, std::string_view message);
  std::optional<wire::Commit> apply_decision(const wire::Format2Decision& decision);

  // By attempt id.
  [[nodiscard]] const auto& get_prepares() const { return prepares_; }
  [[nodiscard]] const auto& get_commits() const { return commits_; }
  // About the latest timestamp of any attempt; 0 in a volume that never had format 2.
  [[nodiscard]] Timestamp get_timestamp() const { return timestamp_; }

 private:
  std::map<uint64_t, wire::Format2Prepare> prepares_;
  std::map<uint64_t, RetainedCommit> commits_;
  Timestamp timestamp_ = 0;
};

wire::Commit make_format2_commit(const wire::Format2Prepare& prepare, const wire::Format2Decision& decision);

}  // namespace twinstore
