#pragma once

#include <google/protobuf/descriptor.h>

#include "admission/admission_controller.h"
#include "common/http.h"
#include "common/memory_budget.h"
#include "common/message_codec.h"
#include "common/request_context.h"
#include "node/authenticator.h"
#include "node/read_log.h"

namespace twinstore {

// The error to send for `request`, whose last step failed with `error`. Its code decides on the header
// Twinstore-Not-Applied.
Error make_reply_error(const RequestTrace& request, const Error& error);

// One authenticated RPC, from its headers until its response has been sent. It reserves memory before it
// decodes or encodes a message, and converts large ones on a worker thread. Create it with make_shared.
class RpcCall : public std::enable_shared_from_this<RpcCall> {
 public:
  using Message = google::protobuf::Message;

  RpcCall(Runtime& runtime, const MemoryBudget& memory, const google::protobuf::MethodDescriptor& method,
          Codec codec, RequestContext context, std::shared_ptr<const Credential> credential,
          std::shared_ptr<AdmissionController::Ticket> ticket)
      : method(method),
        context(context),
        credential(std::move(credential)),
        ticket(std::move(ticket)),
        runtime_(runtime),
        codec_(codec),
        memory_(memory.make_reservation(this->ticket ? this->ticket->get_window_class() : context.priority)) {
  }

  // Calls `done`, possibly inline, with a message of the method's input type, or answers with an error.
  void decode_request(std::string body, std::function<void(Message&)> done);
  // Charges the records or volumes that the request names, and runs `work` once admission control lets it
  // start. Otherwise it answers with a refusal. The request message lives until `work` returns.
  void start_work(size_t operation_count, Task work);

  // Reserves the memory to hold and encode a reply of `size` bytes.
  Result<> reserve_reply(size_t size);

  // Exactly one of these answers the call.
  void send_error(const Error& error);
  void send_message(std::shared_ptr<Message> message);
  // `bytes` is a serialized message of the method's output type.
  void send_serialized_message(std::string bytes);
  template <typename Response>
  Completion<Response> make_completion() {
    return [self = shared_from_this()](Result<Response> result) {
      if (!result) return self->send_error(result.error());
      // Only a scan's request does not show how many records it reads.
      if constexpr (requires { result->next_page_token(); }) self->ticket->charge(result->records_size(), 0);
      if constexpr (requires { result->changes(); }) self->ticket->charge(result->changes_size(), 0);
      self->send_message(std::make_shared<Response>(std::move(*result)));
    };
  }

  const google::protobuf::MethodDescriptor& method;
  const RequestContext context;
  const std::shared_ptr<const Credential> credential;
  // The object that `context` points to.
  std::shared_ptr<RequestTrace> trace;
  // Null unless the method needs admission.
  std::shared_ptr<AdmissionController::Ticket> ticket;
  // Set once the body has arrived.
  HttpResponder respond;
  // Whether the call may have changed something, so that its reply cannot be replaced by a refusal.
  bool has_effects = false;
  // Set if the read log is on. It keeps what was asked, because the handler consumes the request.
  std::optional<LoggedRead> logged_read;

 private:
  void run_work(const Task& work);
  void send_body(std::string body);
  void send_response(HttpResponse response);

  Runtime& runtime_;
  const Codec codec_;
  MemoryBudget::Reservation memory_;
  std::shared_ptr<Message> request_;
  size_t body_bytes_ = 0;
};

}  // namespace twinstore
