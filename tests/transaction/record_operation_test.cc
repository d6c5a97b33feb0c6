#include "transaction/record_operation.h"

#include <gtest/gtest.h>

#include "replication/entry_body.h"
#include "transaction/command_codec.h"
#include "twinstore/wire/transaction.pb.h"

namespace twinstore {
namespace {

using namespace std::string_literals;

// These bytes are the stored format: changing them needs a migration.
TEST(RecordOperation, KeepsItsStoredFormat) {
  std::string bytes;
  v1::Condition condition;
  condition.set_key("c");
  condition.set_version(258);
  append_operation(bytes, condition);
  v1::Mutation mutation;
  mutation.set_key("m");
  mutation.mutable_put()->set_text("");
  append_operation(bytes, mutation);
  mutation.mutable_delete_();
  append_operation(bytes, mutation);
  mutation.mutable_add()->set_delta(-2);
  append_operation(bytes, mutation);
  mutation.mutable_add()->set_return_value(true);
  append_operation(bytes, mutation);

  const std::string key = "\0\0\0\1m"s;
  const std::string delta = "\xff\xff\xff\xff\xff\xff\xff\xfe";
  EXPECT_EQ(bytes, "\1\0\0\0\1c\0\0\0\0\0\0\1\2"s + "\2" + key + "\0\0\0\1t"s + "\3" + key + "\4" + key +
                       delta + "\5" + key + delta);
  const RecordOperationList operations = decode_operations(bytes);
  ASSERT_EQ(operations.size(), 5);
  EXPECT_EQ(operations[0].key, "c");
  EXPECT_EQ(operations[0].version, 258);
  EXPECT_EQ(operations[1].value, "t");
  EXPECT_EQ(operations[2].kind, RecordOperation::Kind::kDelete);
  EXPECT_EQ(operations[2].value, "");
  EXPECT_EQ(operations[3].delta, -2);
  EXPECT_EQ(operations[4].kind, RecordOperation::Kind::kAddReturningValue);
}

TEST(EntryBody, KeepsItsStoredFormat) {
  wire::Decision decision;
  decision.set_volume(7);
  std::string command;
  append_command(command, CommandKind::kFormat2Decision, decision);
  const std::string payload = encode_entry_body(command, 258);
  EXPECT_EQ(payload, "\2\0\0\0\2\x08\7\0\0\0\0\0\0\1\2"s);
  EXPECT_EQ(decode_entry_body(payload).command, command);
  EXPECT_EQ(decode_entry_body(payload).commit_index, 258);
}

}  // namespace
}  // namespace twinstore
