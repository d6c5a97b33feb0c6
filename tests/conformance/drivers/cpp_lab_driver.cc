#include <thread>

#include "client/blocking_client.h"
#include "tests/conformance/drivers/cpp_driver.h"

namespace twinstore::conformance {
namespace {

json::value describe_record(const v1::Record& record) {
  json::value value;
  if (record.value().has_text()) value = record.value().text();
  if (record.value().has_integer()) value = record.value().integer();
  return json::array{record.key(), value};
}

json::value describe_records(const auto& records) {
  json::array result;
  for (const v1::Record& record : records) result.push_back(describe_record(record));
  return result;
}

json::value describe_commit(const v1::CommitResponse& response) {
  if (response.outcome() == v1::OUTCOME_ABORTED) return "aborted";
  return response.outcome() == v1::OUTCOME_COMMITTED ? "committed" : "conflict";
}

void write_result(const Result<json::value>& result) {
  write_reply(result ? json::object{{"result", *result}} : describe_error(result.error()));
}

std::vector<std::string> get_texts(const json::object& command, std::string_view name) {
  if (!command.contains(name)) return {};
  return json::value_to<std::vector<std::string>>(command.at(name));
}

v1::ScanRequest parse_range(const json::object& command) {
  v1::ScanRequest request;
  request.set_prefix(get_text(command, "prefix"));
  request.set_start_key(get_text(command, "start_key"));
  request.set_end_key(get_text(command, "end_key"));
  request.set_limit(get_integer(command, "limit"));
  return request;
}

Result<json::value> run_in_transaction(BlockingTransaction& transaction, const json::object& command) {
  const auto describe = [](const auto& records) { return describe_records(records); };
  const std::string operation = get_text(command, "op");
  const std::string key = get_text(command, "key");
  if (operation == "get") return transaction.get_many(get_texts(command, "keys")).map(describe);
  if (operation == "scan") return transaction.scan(parse_range(command)).map(describe);
  if (operation == "add") transaction.add(key, get_integer(command, "delta"));
  if (operation == "delete") transaction.remove(key);
  if (operation == "put") {
    v1::Value value;
    if (command.at("value").is_string()) {
      value.set_text(get_text(command, "value"));
    } else {
      value.set_integer(get_integer(command, "value"));
    }
    transaction.put(key, std::move(value));
  }
  return json::value();
}

class LabDriver {
 public:
  Result<json::value> run_command(const json::object& command) {
    const std::string operation = get_text(command, "op");
    if (operation == "open") return open_client(command);
    if (operation == "transaction") return run_transaction(command);
    if (operation == "snapshot") return read_snapshot(command);
    if (operation == "commit") return commit(command);
    if (operation == "start_feed" || operation == "follow") return follow_changes(command);
    if (operation == "get") {
      v1::GetRequest request;
      for (const std::string& key : get_texts(command, "keys")) request.add_keys(key);
      return client_->get(request, options_).map([](const auto& reply) {
        return describe_records(reply.records());
      });
    }
    if (operation == "abort") {
      v1::GetTransactionRequest request;
      request.set_transaction_id(get_text(command, "id"));
      request.set_outcome_key(get_text(command, "outcome_key"));
      request.set_abort_if_absent(true);
      return client_->get_transaction(request, options_).map(describe_commit);
    }
    return read_range(command, "");
  }

 private:
  Result<json::value> open_client(const json::object& command) {
    options_.timeout = get_integer(command, "timeout_ms") * 1ms;
    return read_client_config(get_text(command, "config"))
        .and_then([&](ClientConfig config) {
          config.actor = get_text(command, "actor");
          return BlockingClient::create(std::move(config));
        })
        .map([&](std::unique_ptr<BlockingClient> client) {
          client_ = std::move(client);
          return json::value();
        });
  }

  Result<json::value> commit(const json::object& command) {
    v1::CommitRequest request;
    request.set_transaction_id(get_text(command, "id"));
    request.set_outcome_key(get_text(command, "outcome_key"));
    for (const std::string& key : get_texts(command, "absent")) request.add_conditions()->set_key(key);
    v1::Mutation& mutation = *request.add_mutations();
    mutation.set_key(get_text(command, "key"));
    mutation.mutable_add()->set_delta(get_integer(command, "delta"));
    return client_->commit(request, options_).map(describe_commit);
  }

  Result<json::value> run_transaction(const json::object& command) {
    const auto function = [](BlockingTransaction& transaction) -> Result<> {
      write_result(json::value("run"));
      while (const auto step = read_command()) {
        if (get_text(*step, "op") == "return") return {};
        if (get_text(*step, "op") == "raise") break;
        write_result(run_in_transaction(transaction, *step));
      }
      return make_error(ErrorCode::kNotFound, "the function has failed");
    };
    const TransactionName name{get_text(command, "id"), get_text(command, "outcome_key")};
    return client_->run_transaction(function, name, options_).map(describe_commit);
  }

  Result<json::value> read_snapshot(const json::object& command) {
    const auto function = [&](const Snapshot& snapshot) -> Result<> {
      write_result(json::value());
      for (auto step = read_command(); step && get_text(*step, "op") != "return"; step = read_command())
        write_result(read_range(*step, snapshot.token));
      return {};
    };
    return client_->read_snapshot(get_texts(command, "prefixes"), function, options_).map([] {
      return json::value();
    });
  }

  Result<json::value> read_range(const json::object& command, const std::string& token) {
    v1::ScanRequest request = parse_range(command);
    request.set_page_token(token);
    if (get_text(command, "op") == "aggregate") {
      return client_->aggregate(request, options_).map([](const v1::Totals& totals) {
        return json::value(json::array{totals.record_count(), totals.integer_count(), totals.sum()});
      });
    }
    json::array records;
    const auto handle_page = [&](const v1::ScanResponse& page) -> Result<> {
      for (const v1::Record& record : page.records()) {
        records.push_back(describe_record(record));
        std::this_thread::sleep_for(get_integer(command, "pause_ms") * 1ms);
      }
      return {};
    };
    return client_->scan(request, handle_page, options_).map([&] { return json::value(records); });
  }

  Result<json::value> follow_changes(const json::object& command) {
    v1::ReadChangesRequest request;
    request.set_prefix(get_text(command, "prefix"));
    if (get_text(command, "op") == "follow") request.set_token(feed_token_);
    json::array changes;
    const auto handle_page = [&](const v1::ReadChangesResponse& page) -> Result<bool> {
      feed_token_ = page.next_token();
      for (const v1::Change& change : page.changes()) {
        changes.push_back(describe_record(change.record()));
        changes.back().as_array().emplace_back(change.actor());
      }
      return std::ssize(changes) < get_integer(command, "count");
    };
    return client_->follow_changes(request, handle_page, options_).map([&] { return json::value(changes); });
  }

  std::unique_ptr<BlockingClient> client_;
  CallOptions options_;
  std::string feed_token_;
};

}  // namespace

void run_lab_driver() {
  LabDriver driver;
  while (const auto command = read_command()) write_result(driver.run_command(*command));
}

}  // namespace twinstore::conformance
