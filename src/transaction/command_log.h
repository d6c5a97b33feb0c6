#pragma once

#include "replication/mirror.h"
#include "transaction/command_codec.h"

namespace twinstore {

// Collects an owner's commands into log entries, in order. Commands that nobody waits for are proposed
// lazily, tens of milliseconds at a time.
class CommandLog {
 public:
  // Passes the commands of one entry to Mirror::propose().
  using Proposer = std::function<void(std::string)>;

  CommandLog(Runtime& runtime, Mirror& mirror, Proposer propose = nullptr);

  void add_command(CommandKind kind, const google::protobuf::MessageLite& message);
  // Makes the next command the first of its entry, unless that entry already starts with one of `kind`.
  void start_entry(CommandKind kind);
  void add_encoded_command(std::string_view command);
  // Proposes the commands added so far, and then `commands` as one entry.
  void add_entry(std::string commands);
  // Proposes the commands added so far, together with any added in this turn of the event loop, or
  // on a busy loop within its batching interval.
  void flush_soon();
  void tick();

 private:
  void open_batch();
  void flush();

  Runtime& runtime_;
  const Proposer propose_;
  // Of the lazy proposals.
  const Duration phase_;

  std::string batch_;
  Time flush_time_{};
  Time last_proposal_time_{};
  bool is_flush_posted_ = false;
  Lifetime lifetime_;
};

}  // namespace twinstore
