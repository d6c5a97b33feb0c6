#include "node/rpc_call.h"

#include "common/connect_protocol.h"

namespace twinstore {
namespace {

namespace protobuf = google::protobuf;

// Converting this much takes at most a few milliseconds.
constexpr size_t kMaxInlineBytes = size_t{64} << 10;
// A request is held as its body, as a message, and in the messages to other nodes.
constexpr size_t kRequestCopyCount = 4;
// The locks, votes and record of one operation, without its key and value.
constexpr size_t kBytesPerOperation = 1024;
// The message and its encoding. JSON writes a control character as six.
constexpr size_t kProtobufReplyFactor = 2;
constexpr size_t kJsonReplyFactor = 7;

std::shared_ptr<protobuf::Message> create_message(const protobuf::Descriptor* type) {
  return std::shared_ptr<protobuf::Message>(
      protobuf::MessageFactory::generated_factory()->GetPrototype(type)->New());
}

}  // namespace

Error make_reply_error(const RequestTrace& request, const Error& error) {
  if (!request.may_have_applied || is_outcome_unknown(error)) return error;
  return {ErrorCode::kUnknown, error.message + "; resend the same request"};
}

void RpcCall::decode_request(std::string body, std::function<void(Message&)> done) {
  body_bytes_ = body.size();
  if (const Result<> reserved = memory_.try_resize(kRequestCopyCount * body_bytes_); !reserved)
    return send_error(reserved.error());
  const std::shared_ptr<Message> request = request_ = create_message(method.input_type());
  if (body.size() <= kMaxInlineBytes) {
    const Result<> decoded = decode_message(body, codec_, *request);
    return decoded ? done(*request) : send_error(decoded.error());
  }
  const auto decoded = std::make_shared<Result<>>();
  runtime_.run_in_worker(
      context.priority,
      [body = std::move(body), codec = codec_, request, decoded] {
        *decoded = decode_message(body, codec, *request);
      },
      [self = shared_from_this(), request, decoded, done = std::move(done)] {
        *decoded ? done(*request) : self->send_error(decoded->error());
      });
}

void RpcCall::start_work(size_t operation_count, Task work) {
  const size_t bytes = kRequestCopyCount * body_bytes_ + kBytesPerOperation * operation_count;
  if (const Result<> reserved = memory_.try_resize(bytes); !reserved) return send_error(reserved.error());
  ticket->charge(operation_count, body_bytes_);
  ticket->wait_for_start(
      [self = shared_from_this(), work = std::move(work)](const Result<>& started) mutable {
        if (!started) return self->send_error(started.error());
        if (self->context.priority == WorkClass::kCounter) return self->run_work(work);
        self->runtime_.post_background(self->context.priority,
                                       [self, work = std::move(work)] { self->run_work(work); });
      });
}

void RpcCall::run_work(const Task& work) {
  const std::shared_ptr<Message> request = std::move(request_);
  trace->start_time = runtime_.get_task_time();
  if (runtime_.now() < context.deadline) return work();
  send_error({ErrorCode::kUnavailable, "Connect-Timeout-Ms elapsed before the request could start"});
}

Result<> RpcCall::reserve_reply(size_t size) {
  if (size <= kMaxInlineBytes) return {};
  const size_t bytes = size * (codec_ == Codec::kJson ? kJsonReplyFactor : kProtobufReplyFactor);
  if (has_effects) memory_.resize(bytes);
  return memory_.try_resize(bytes);
}

void RpcCall::send_error(const Error& error) {
  const Error reply = make_reply_error(*trace, error);
  if (ticket) ticket->record_reply(&reply);
  memory_.resize(0);
  send_response(make_error_response(reply));
}

void RpcCall::send_message(std::shared_ptr<Message> message) {
  if (!trace->result_time) trace->result_time = runtime_.get_task_time();
  const size_t size = message->ByteSizeLong();
  if (size <= kMaxInlineBytes) return send_body(encode_message(*message, codec_));
  if (const Result<> reserved = reserve_reply(size); !reserved) return send_error(reserved.error());
  const auto body = std::make_shared<std::string>();
  runtime_.run_in_worker(
      context.priority,
      [message = std::move(message), codec = codec_, body] { *body = encode_message(*message, codec); },
      [self = shared_from_this(), body] { self->send_body(std::move(*body)); });
}

void RpcCall::send_serialized_message(std::string bytes) {
  if (codec_ == Codec::kProtobuf) return send_body(std::move(bytes));
  std::shared_ptr<Message> message = create_message(method.output_type());
  if (message->ParseFromString(bytes)) return send_message(std::move(message));
  send_error({ErrorCode::kInternal, "the controller sent an invalid " + message->GetTypeName()});
}

void RpcCall::send_body(std::string body) {
  if (ticket) {
    ticket->record_reply(nullptr);
    ticket->charge(0, body.size());
  }
  memory_.resize(body.size());
  HttpResponse response{.body = std::move(body), .memory = shared_from_this()};
  response.headers.emplace_back("content-type", get_content_type(codec_));
  send_response(std::move(response));
}

void RpcCall::send_response(HttpResponse response) {
  request_.reset();
  const auto finished_ticket = std::move(ticket);
  if (finished_ticket) finished_ticket->set_lock_wait(trace->lock_wait);
  std::exchange(respond, nullptr)(std::move(response));
}

}  // namespace twinstore
