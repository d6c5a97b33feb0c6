// Every request field that a token with prefixes can send has a verdict here.
#include "cluster/restore_identity.h"
#include "common/page_token.h"
#include "node/access_policy.h"
#include "node/backup_service.h"
#include "tests/api/api_service_test.h"
#include "twinstore/v1/restore.pb.h"

namespace twinstore {
namespace {

namespace protobuf = google::protobuf;

constexpr std::string_view kOwnMutation =
    R"("transactionId": "t", "mutations": [{"key": "north/own/a", "delete": {}}])";

struct Violation {
  std::string method;
  // The members of a request in which only the field reaches outside north/own/.
  std::string body;
};

std::string make_snapshot_token(const std::string& prefix) {
  wire::ScanPosition position;
  position.set_snapshot_id(1);
  position.add_snapshot_prefixes(prefix);
  return format_page_token(position);
}

std::map<std::string, Violation> list_violations() {
  return {
      {"GetRequest.keys", {"Get", R"("keys": ["north/own/a", "north/other"])"}},
      {"Condition.key", {"Commit", R"("conditions": [{"key": "north/other"}])"}},
      {"Condition.prefix", {"Commit", R"("conditions": [{"prefix": "north/{other}/"}])"}},
      {"Mutation.key",
       {"Commit", R"("transactionId": "t", "mutations": [{"key": "north/other", "delete": {}}])"}},
      {"CommitRequest.outcome_key", {"Commit", fmt::format(R"({}, "outcomeKey": "north/")", kOwnMutation)}},
      {"CommitRequest.undo_version", {"Commit", fmt::format(R"({}, "undoVersion": "1")", kOwnMutation)}},
      {"CommitRequest.transaction_id",
       {"Commit", fmt::format(R"("transactionId": "{}1", "conditions": [{{"key": "north/own/a"}}])",
                              make_restore_id_prefix(generate_restore_id()))}},
      {"ScanRequest.prefix", {"Scan", R"("prefix": "north/")"}},
      {"ScanRequest.start_key", {"Scan", R"("startKey": "north/other", "endKey": "north/own/b")"}},
      {"ScanRequest.end_key", {"Scan", R"("startKey": "north/own/a", "endKey": "north/p")"}},
      {"ScanRequest.snapshot_prefixes", {"Scan", R"("snapshotPrefixes": ["north/own/", "north/other"])"}},
      {"ScanRequest.outcome_keyspace", {"Scan", R"("outcomeKeyspace": "north")"}},
      {"ScanRequest.page_token",
       {"Scan", fmt::format(R"("prefix": "north/other", "pageToken": "{}")", make_snapshot_token("north/"))}},
      {"ScanRequest.release_snapshot",
       {"Scan", fmt::format(R"("releaseSnapshot": true, "pageToken": "{}")", make_snapshot_token("north/"))}},
      {"ScanRequest.renew_snapshot",
       {"Scan", fmt::format(R"("renewSnapshot": true, "pageToken": "{}")", make_snapshot_token("north/"))}},
      {"ReadChangesRequest.prefix", {"ReadChanges", R"("prefix": "north/")"}},
      {"ReadChangesRequest.includes_outcomes",
       {"ReadChanges", R"("prefix": "north/own/", "includesOutcomes": true)"}},
      {"GetTransactionRequest.key", {"GetTransaction", R"("transactionId": "t", "key": "north/other")"}},
      {"GetTransactionRequest.outcome_key",
       {"GetTransaction", R"("transactionId": "t", "outcomeKey": "north/")"}},
      {"GetTransactionRequest.abort_if_absent",
       {"GetTransaction", R"("transactionId": "t", "outcomeKey": "north/shared/a", "abortIfAbsent": true)"}},
  };
}

// These select no key and no name. They only narrow or modify what the fields above select.
std::set<std::string> list_keyless_fields() {
  return {"Add.delta", "Add.return_value", "AuditTransferRequest.is_dry_run", "AuditTransferRequest.kind",
          "AuditTransferRequest.subject", "CommitRequest.attempt", "CommitRequest.is_bulk_load",
          "CommitRequest.requires_same_conditions", "CommitRequest.resend_may_change_conditions",
          "CommitRequest.round_number",
          // It is ignored without undo_version.
          "CommitRequest.undo_feed_version",
          // It adds only the names of keyspaces that the token may write whole.
          "CommitRequest.uses_keyspace_names", "Condition.end_key", "Condition.start_key",
          "Condition.version", "GetRequest.nearest_copy", "GetStatusRequest.omit_volumes",
          "GetTransactionRequest.transaction_id", "ReadChangesRequest.token", "ScanRequest.aggregate",
          "ScanRequest.allow_stale_pages", "ScanRequest.limit", "ScanRequest.nearest_copy",
          "ScanRequest.partition_count", "ScanRequest.single_page", "Value.data", "Value.integer",
          "Value.text"};
}

void add_field_names(const protobuf::Descriptor& message, std::set<std::string>& names) {
  for (int index = 0; index < message.field_count(); ++index) {
    const protobuf::FieldDescriptor& field = *message.field(index);
    if (field.message_type() != nullptr) {
      add_field_names(*field.message_type(), names);
    } else {
      names.insert(message.name() + '.' + field.name());
    }
  }
}

class TokenScopeTest : public ApiServiceTest {
 protected:
  TokenScopeTest() {
    wire::MapUpdate update = map.make_complete_update();
    update.set_revision(2);
    for (const auto& [name, role] :
         {std::pair{"own-reader", wire::ROLE_READER}, {"own-writer", wire::ROLE_WRITER}}) {
      wire::TokenInfo& token = tokens.emplace_back();
      token.set_name(name);
      token.set_hash(hash_token(name));
      token.set_role(role);
      token.add_prefixes("north/own/");
      token.add_read_prefixes("north/shared/");
      *update.mutable_settings()->add_tokens() = token;
    }
    EXPECT_TRUE(map.apply(update));
  }

  std::vector<wire::TokenInfo> tokens;
};

TEST_F(TokenScopeTest, EveryFieldOfEveryAllowedMethodHasAVerdict) {
  std::set<std::string> fields;
  for (const protobuf::FileDescriptor* file :
       {v1::GetRequest::descriptor()->file(), v1::GetStatusRequest::descriptor()->file(),
        v1::GetStatisticsRequest::descriptor()->file(), v1::PutOutcomesRequest::descriptor()->file(),
        get_backup_service().file()}) {
    ASSERT_EQ(file->service_count(), 1) << file->name();
    for (int index = 0; index < file->service(0)->method_count(); ++index) {
      const protobuf::MethodDescriptor& method = *file->service(0)->method(index);
      for (const wire::TokenInfo& token : tokens) {
        if (check_access(token, method.name())) add_field_names(*method.input_type(), fields);
      }
    }
  }
  std::set<std::string> judged_fields = list_keyless_fields();
  for (const auto& [field, violation] : list_violations()) judged_fields.insert(field);
  EXPECT_THAT(fields, testing::ContainerEq(judged_fields));
}

TEST_F(TokenScopeTest, NoFieldReachesOutsideThePrefixes) {
  for (const auto& [field, violation] : list_violations()) {
    for (const wire::TokenInfo& token : tokens) {
      SCOPED_TRACE(field + " with " + token.name());
      expect_refusal(call_method("RecordService/" + violation.method, '{' + violation.body + '}',
                                 {{"authorization", "Bearer " + token.name()}}),
                     403, token.name());
    }
  }
}

}  // namespace
}  // namespace twinstore
