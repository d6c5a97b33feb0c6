#pragma once

#include "replication/mirror.h"
#include "twinstore/wire/transaction.pb.h"

namespace twinstore {

// Collects an owner's commands into log entries, in order. Commands that nobody waits for ride on a later
// entry, which halves the syncs of a lightly loaded volume.
class CommandLog {
 public:
  CommandLog(Runtime& runtime, Mirror& mirror) : runtime_(runtime), mirror_(mirror) {}

  void add_prepare(const wire::Prepare& prepare);
  void add_decision(const wire::Decision& decision);
  void add_forget(const wire::Forget& forget);
  void add_snapshot_step(const wire::SnapshotStep& step);
  // Proposes the commands added so far, together with any added in this turn of the event loop.
  void flush_soon();
  void tick();

 private:
  void add_command(int field_number, const google::protobuf::MessageLite& message);
  void flush();

  Runtime& runtime_;
  Mirror& mirror_;
  // A serialized wire::CommandBatch.
  std::string batch_;
  Time flush_time_{};
  bool is_flush_posted_ = false;
  Lifetime lifetime_;
};

}  // namespace twinstore
