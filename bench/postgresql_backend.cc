#include <fmt/ranges.h>
#include <libpq-fe.h>

#include <algorithm>
#include <boost/asio/io_context.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <boost/endian/conversion.hpp>
#include <deque>
#include <map>

#include "bench/backend.h"

namespace twinstore {
namespace {

using QueryResult = std::shared_ptr<PGresult>;

template <typename Integer>
std::string encode_integer(Integer value) {
  boost::endian::native_to_big_inplace(value);
  return {reinterpret_cast<const char*>(&value), sizeof(value)};
}

const unsigned char* get_bytes(const QueryResult& result, int row, int column) {
  return reinterpret_cast<const unsigned char*>(PQgetvalue(result.get(), row, column));
}

// A value begins with its write's id, which serves as the version column.
constexpr size_t kVersionBytes = sizeof(uint64_t);
// The SQLSTATE that the schema's raise_conflict() raises.
constexpr std::string_view kSerializationFailure = "40001";

// The parameters are the key and value of each record, the key and version of each condition, the ledger's
// delta, and its expected total.
std::string make_write_sql(size_t record_count, size_t condition_count, const LedgerUpdate& ledger) {
  size_t parameter_count = 0;
  const auto format_pairs = [&](size_t count, fmt::format_string<size_t, size_t> format) {
    std::vector<std::string> pairs(count);
    for (std::string& pair : pairs) {
      pair = fmt::format(format, parameter_count + 1, parameter_count + 2);
      parameter_count += 2;
    }
    return pairs;
  };
  std::string source =
      fmt::format("values {}", fmt::join(format_pairs(record_count, "(${}::int,${}::bytea)"), ","));
  // The upsert evaluates this on the locked row, and the exception reverts the rows before it.
  std::string condition;
  if (condition_count > 0) {
    condition = fmt::format(
        " where case kv.k {} else true end or raise_conflict()",
        fmt::join(format_pairs(condition_count, "when ${}::int then substr(kv.v, 1, 8) = ${}::bytea"), " "));
  }
  // A data-modifying CTE that nothing reads runs after the main statement, so an add locks the hot row last.
  std::string update = fmt::format("update ledger set total = total + ${}", parameter_count + 1);
  if (ledger.expected) {
    update += fmt::format(" where total = ${} returning total", parameter_count + 2);
    source = fmt::format("select * from ({}) r where exists (select from l)", source);
  }
  return fmt::format("{}insert into kv {} on conflict (k) do update set v = excluded.v{}",
                     ledger.delta == 0 ? "" : fmt::format("with l as ({}) ", update), source, condition);
}

// Each call is one prepared statement in autocommit mode, with binary parameters and results.
class PostgresqlBackend final : public Backend {
 public:
  explicit PostgresqlBackend(EventLoop& loop) : loop_(loop) {}

  Result<> add_connection(const std::string& target) {
    const std::shared_ptr<PGconn> handle(PQconnectdb(target.c_str()), PQfinish);
    if (PQstatus(handle.get()) != CONNECTION_OK)
      return make_error(ErrorCode::kUnavailable, "{}", PQerrorMessage(handle.get()));
    connections_.push_back(
        {.handle = handle, .socket = {loop_.get_io_context(), dup(PQsocket(handle.get()))}});
    idle_connections_.push_back(&connections_.back());
    return {};
  }

  void read_values(const std::vector<uint32_t>& keys, Completion<std::vector<BenchValue>> done) override {
    Query query{.name = fmt::format("read{}", keys.size())};
    query.make_sql = [count = keys.size()] {
      std::vector<std::string> parameters;
      for (size_t index = 1; index <= count; ++index) parameters.push_back(fmt::format("${}", index));
      return fmt::format("select k, v from kv where k in ({})", fmt::join(parameters, ","));
    };
    for (const uint32_t key : keys) query.parameters.push_back(encode_integer(key));
    query.done = [keys, done = std::move(done)](const Result<QueryResult>& reply) {
      done(reply.map([&](const QueryResult& result) {
        std::vector<BenchValue> values(keys.size());
        for (int row = 0; row < PQntuples(result.get()); ++row) {
          const auto key = std::ranges::find(keys, boost::endian::load_big_u32(get_bytes(result, row, 0)));
          BenchValue& value = values.at(key - keys.begin());
          value.data.assign(PQgetvalue(result.get(), row, 1), PQgetlength(result.get(), row, 1));
          if (value.data.size() >= kVersionBytes)
            value.version = boost::endian::load_big_u64(get_bytes(result, row, 1));
        }
        return values;
      }));
    };
    submit_query(std::move(query));
  }

  void write_records(BenchWrite write, Completion<> done) override {
    const LedgerUpdate& ledger = write.ledger;
    Query query{.name = fmt::format("write{}-{}-{}-{}", write.records.size(), write.conditions.size(),
                                    ledger.delta != 0, ledger.expected.has_value())};
    query.make_sql = std::bind_front(make_write_sql, write.records.size(), write.conditions.size(), ledger);
    for (BenchRecord& record : write.records) {
      query.parameters.push_back(encode_integer(record.key));
      query.parameters.push_back(std::move(record.value));
    }
    for (const BenchCondition& condition : write.conditions) {
      query.parameters.push_back(encode_integer(condition.key));
      query.parameters.push_back(encode_integer(condition.version));
    }
    if (ledger.delta != 0) query.parameters.push_back(encode_integer(ledger.delta));
    if (ledger.expected) query.parameters.push_back(encode_integer(ledger.expected->version));
    query.done = [done = std::move(done)](const Result<QueryResult>& reply) {
      if (reply && std::string_view(PQcmdTuples(reply->get())) == "0")
        return done(make_error(ErrorCode::kAborted, "the ledger has changed"));
      done(reply.map([](const auto&) {}));
    };
    submit_query(std::move(query));
  }

  void read_ledger(Completion<LedgerRecord> done) override {
    submit_query({.name = "ledger",
                  .make_sql = [] { return "select coalesce(max(total), 0) from ledger"; },
                  .done =
                      [done = std::move(done)](const Result<QueryResult>& reply) {
                        done(reply.map([](const QueryResult& result) {
                          // The total only grows, so it serves as the version.
                          const int64_t total = boost::endian::load_big_s64(get_bytes(result, 0, 0));
                          return LedgerRecord{.total = total, .version = static_cast<uint64_t>(total)};
                        }));
                      }});
  }

 private:
  struct Query {
    std::string name;
    std::function<std::string()> make_sql;
    std::vector<std::string> parameters;
    Completion<QueryResult> done;
  };

  struct Connection {
    std::shared_ptr<PGconn> handle;
    boost::asio::posix::stream_descriptor socket;
    // By statement name.
    std::map<std::string, QueryResult> prepared_statements;
    Completion<QueryResult> done;
    QueryResult result;
  };

  void submit_query(Query query) {
    waiting_queries_.push_back(std::move(query));
    dispatch_query();
  }

  void dispatch_query() {
    if (waiting_queries_.empty() || idle_connections_.empty()) return;
    // The most recently used connection has the warmest caches.
    Connection& connection = *idle_connections_.back();
    idle_connections_.pop_back();
    Query query = std::move(waiting_queries_.front());
    waiting_queries_.pop_front();

    PGconn* handle = connection.handle.get();
    if (QueryResult& prepared = connection.prepared_statements[query.name]; !prepared) {
      prepared = {PQprepare(handle, query.name.c_str(), query.make_sql().c_str(), 0, nullptr), PQclear};
    }
    std::vector<const char*> values;
    std::vector<int> lengths;
    for (const std::string& parameter : query.parameters) {
      values.push_back(parameter.data());
      lengths.push_back(static_cast<int>(parameter.size()));
    }
    const std::vector<int> binary_formats(values.size(), 1);
    connection.done = std::move(query.done);
    if (PQsendQueryPrepared(handle, query.name.c_str(), static_cast<int>(values.size()), values.data(),
                            lengths.data(), binary_formats.data(), /*resultFormat=*/1) == 0) {
      return loop_.post([this, &connection] { finish_query(connection); });
    }
    wait_for_reply(connection);
  }

  void wait_for_reply(Connection& connection) {
    connection.socket.async_wait(boost::asio::posix::descriptor_base::wait_read,
                                 [this, &connection](auto error) {
                                   if (error) return;
                                   PGconn* handle = connection.handle.get();
                                   if (PQconsumeInput(handle) == 0) return finish_query(connection);
                                   while (PQisBusy(handle) == 0) {
                                     PGresult* result = PQgetResult(handle);
                                     if (result == nullptr) return finish_query(connection);
                                     connection.result = {result, PQclear};
                                   }
                                   wait_for_reply(connection);
                                 });
  }

  void finish_query(Connection& connection) {
    Result<QueryResult> reply = std::exchange(connection.result, nullptr);
    if (const auto status = PQresultStatus(reply->get());
        status != PGRES_COMMAND_OK && status != PGRES_TUPLES_OK) {
      const char* state = PQresultErrorField(reply->get(), PG_DIAG_SQLSTATE);
      const bool is_conflict = state != nullptr && state == kSerializationFailure;
      reply = make_error(is_conflict ? ErrorCode::kAborted : ErrorCode::kUnknown, "PostgreSQL: {}",
                         PQerrorMessage(connection.handle.get()));
    }
    const auto done = std::exchange(connection.done, nullptr);
    idle_connections_.push_back(&connection);
    dispatch_query();
    done(std::move(reply));
  }

  EventLoop& loop_;
  std::deque<Connection> connections_;
  std::vector<Connection*> idle_connections_;
  // Bounded by the generator's limit on transactions in flight.
  std::deque<Query> waiting_queries_;
};

}  // namespace

Result<std::unique_ptr<Backend>> create_postgresql_backend(EventLoop& loop, const BackendOptions& options) {
  auto backend = std::make_unique<PostgresqlBackend>(loop);
  for (size_t index = 0; index < options.connections_per_thread; ++index) {
    if (const auto result = backend->add_connection(options.target); !result)
      return tl::unexpected(result.error());
  }
  return backend;
}

}  // namespace twinstore
