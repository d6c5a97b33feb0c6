#include <grpcpp/generic/generic_stub.h>
#include <grpcpp/grpcpp.h>
#include <grpcpp/impl/codegen/proto_utils.h>

#include "bench/backend.h"
#include "common/files.h"
#include "twinstore/bench/etcd_kv.pb.h"

namespace twinstore {
namespace {

class EtcdBackend final : public Backend {
 public:
  EtcdBackend(EventLoop& loop, std::shared_ptr<grpc::Channel> channel)
      : loop_(loop), stub_(std::move(channel)) {}

  void read_values(const std::vector<uint32_t>& keys, Completion<std::vector<BenchValue>> done) override {
    bench::EtcdTxnRequest request;
    for (const uint32_t key : keys) request.add_success()->mutable_range()->set_key(std::to_string(key));
    send_transaction(
        std::move(request), [done = std::move(done)](const Result<bench::EtcdTxnResponse>& reply) {
          done(reply.map([](const bench::EtcdTxnResponse& response) {
            std::vector<BenchValue> values;
            for (const auto& result : response.responses())
              values.push_back({.data = result.range().kvs().empty() ? "" : result.range().kvs(0).value()});
            return values;
          }));
        });
  }

  void write_records(BenchWrite write, Completion<> done) override {
    if (write.ledger.delta != 0 || !write.conditions.empty()) return refuse_call(std::move(done));
    bench::EtcdTxnRequest request;
    for (BenchRecord& record : write.records) {
      auto& put = *request.add_success()->mutable_put();
      put.set_key(std::to_string(record.key));
      put.set_value(std::move(record.value));
    }
    send_transaction(std::move(request),
                     [done = std::move(done)](const auto& reply) { done(reply.map([](const auto&) {})); });
  }

  void read_ledger(Completion<LedgerRecord> done) override { refuse_call(std::move(done)); }

 private:
  void refuse_call(auto done) {
    loop_.post([done] {
      done(make_error(ErrorCode::kUnimplemented, "the etcd backend has no ledger and no conditions"));
    });
  }

  void send_transaction(bench::EtcdTxnRequest request, Completion<bench::EtcdTxnResponse> done) {
    struct Call {
      grpc::ClientContext context;
      bench::EtcdTxnRequest request;
      bench::EtcdTxnResponse response;
      Completion<bench::EtcdTxnResponse> done;
    };
    const auto call = std::make_shared<Call>();
    call->context.set_deadline(std::chrono::system_clock::now() + kBenchCallTimeout);
    call->request = std::move(request);
    call->done = std::move(done);
    // gRPC runs the callback on a thread of its own.
    stub_.UnaryCall(&call->context, "/etcdserverpb.KV/Txn", {}, &call->request, &call->response,
                    [this, call](const grpc::Status& status) {
                      loop_.post([call, status] {
                        const auto done = std::exchange(call->done, nullptr);
                        if (status.ok() && call->response.succeeded()) return done(std::move(call->response));
                        done(make_error(ErrorCode::kUnknown, "etcd: {}", status.error_message()));
                      });
                    });
  }

  EventLoop& loop_;
  grpc::TemplatedGenericStub<bench::EtcdTxnRequest, bench::EtcdTxnResponse> stub_;
};

}  // namespace

Result<std::unique_ptr<Backend>> create_etcd_backend(EventLoop& loop, const BackendOptions& options) {
  const auto certificates = read_file(options.ca_file);
  if (!certificates) return tl::unexpected(certificates.error());
  grpc::ChannelArguments arguments;
  // Gives each thread its own connection.
  arguments.SetInt(GRPC_ARG_USE_LOCAL_SUBCHANNEL_POOL, 1);
  arguments.SetInt(GRPC_ARG_ENABLE_HTTP_PROXY, 0);
  return std::make_unique<EtcdBackend>(
      loop, grpc::CreateCustomChannel(options.target, grpc::SslCredentials({.pem_root_certs = *certificates}),
                                      arguments));
}

}  // namespace twinstore
