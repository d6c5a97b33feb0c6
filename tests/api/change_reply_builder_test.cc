#include "feed/change_reply_builder.h"

#include <gtest/gtest.h>

#include "replication/entry_body.h"
#include "transaction/command_codec.h"
#include "transaction/record_operation.h"
#include "twinstore/wire/scan.pb.h"
#include "twinstore/wire/transaction.pb.h"

namespace twinstore {
namespace {

constexpr Timestamp kMinTimestamp = 10;
constexpr Timestamp kRecordVersion = 20;

struct LoggedAdd {
  const char* key;
  Timestamp timestamp;
  int64_t sum;
  Timestamp record_version;
};

LogEntry make_add_entry(LogIndex index, const LoggedAdd& add, uint64_t later_commit_offset) {
  v1::Mutation mutation;
  mutation.set_key(add.key);
  mutation.mutable_add()->set_delta(1);
  wire::Commit commit;
  commit.set_timestamp(add.timestamp);
  commit.set_later_commit_offset(later_commit_offset);
  append_operation(*commit.mutable_mutations(), mutation);
  wire::Sum& sum = *commit.add_sums();
  sum.set_value(add.sum);
  sum.set_version(add.record_version);
  std::string commands;
  append_command(commands, CommandKind::kCommit, commit);
  return {.epoch = 1,
          .index = index,
          .payload = std::make_shared<const std::string>(encode_entry_body(commands, 0))};
}

// Reads three adds, of which the last has the lowest timestamp, and then a closed timestamp.
wire::ChangeReadReply read_reordered_adds(bool has_offsets) {
  wire::ChangeRead read;
  read.set_max_bytes(1000);
  ChangeReplyBuilder builder(read, "north");
  std::vector<LogEntry> entries;
  for (const LoggedAdd& add : {LoggedAdd{"north/sum", kRecordVersion, 1, kRecordVersion},
                               LoggedAdd{"north/other", kRecordVersion + 1, 1, kRecordVersion + 1},
                               LoggedAdd{"north/sum", kMinTimestamp, 2, kRecordVersion}})
    entries.push_back(
        make_add_entry(entries.size() + 1, add, has_offsets ? add.timestamp - kMinTimestamp + 1 : 0));
  wire::SnapshotStep close;
  close.set_timestamp(kRecordVersion + 2);
  std::string command;
  append_command(command, CommandKind::kSnapshotStep, close);
  entries.push_back(
      {1, entries.size() + 1, std::make_shared<const std::string>(encode_entry_body(command, 0))});
  builder.add_entries(entries, 0);
  return builder.take_reply(entries.size(), 0);
}

// Disk format 3 has no later_commit_offset.
TEST(ChangeReplyBuilderTest, SumIsSupersededWhetherOrNotEntriesHaveOffsets) {
  for (const bool has_offsets : {true, false}) {
    const wire::ChangeReadReply reply = read_reordered_adds(has_offsets);
    ASSERT_EQ(reply.changes_size(), 3) << has_offsets;
    EXPECT_EQ(reply.changes(0).record().value().integer(), 1);
    ASSERT_EQ(reply.superseded_indexes_size(), 1) << has_offsets;
    EXPECT_EQ(reply.superseded_indexes(0), 0);
  }
}

}  // namespace
}  // namespace twinstore
