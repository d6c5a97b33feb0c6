#include "sim/http_network.h"

namespace twinstore::sim {
namespace {

constexpr Duration kMaxDelay = 4s;

}  // namespace

void HttpNetwork::set_handler(const std::string& origin, Machine& machine, HttpHandler* handler) {
  servers_[origin] = {&machine, handler};
}

void HttpNetwork::set_faults(double loss_probability, double delay_probability) {
  loss_probability_ = loss_probability;
  delay_probability_ = delay_probability;
}

HttpClient& HttpNetwork::add_client(Machine& machine) { return clients_.emplace_back(*this, machine); }

void HttpNetwork::Client::send(const std::string& origin, HttpRequest request, Duration timeout,
                               Completion<HttpResponse> done) {
  const auto finish =
      [done = std::make_shared<Completion<HttpResponse>>(std::move(done))](Result<HttpResponse> result) {
        if (*done) std::exchange(*done, nullptr)(std::move(result));
      };
  const Server& server = network_.servers_.at(origin);
  // A host without a process refuses the connection; one without power is silent.
  if (server.handler == nullptr && network_.world_.get_random().draw_chance(0.8)) {
    machine_.schedule(1ms,
                      [=] { finish(make_error(ErrorCode::kUnavailable, "{}: connection refused", origin)); });
    return;
  }
  machine_.schedule(timeout,
                    [=] { finish(make_error(ErrorCode::kDeadlineExceeded, "{}: timed out", origin)); });
  network_.transmit(
      machine_, *server.machine, [this, &server, finish, request = std::move(request)]() mutable {
        const size_t bytes = request.body.size();
        server.machine->handle_request(bytes, [this, &server, finish,
                                               request = std::move(request)]() mutable {
          network_.serve(server, std::move(request), [this, &server, finish](HttpResponse response) {
            network_.transmit(*server.machine, machine_, [finish, response = std::move(response)]() mutable {
              finish(std::move(response));
            });
          });
        });
      });
}

void HttpNetwork::transmit(const Machine& source, Machine& target, Task deliver) {
  Random& random = world_.get_random();
  if (random.draw_chance(loss_probability_)) return;
  Duration delay = network_.draw_latency(source.get_site(), target.get_site());
  if (random.draw_chance(delay_probability_)) delay += random.draw_logarithmic_duration(1ms, kMaxDelay);
  world_.schedule_on(target, delay, std::move(deliver));
}

void HttpNetwork::serve(const Server& server, HttpRequest request, HttpResponder respond) {
  const auto is_answered = std::make_shared<bool>(false);
  if (const auto header = find_header(request.headers, "connect-timeout-ms")) {
    const std::chrono::milliseconds timeout(std::stoll(std::string(*header)));
    // Posted after the deadline, so that a timer of the node that is due at the deadline runs first.
    server.machine->schedule(timeout + 1ms, [=, this, start_time = world_.now(), target = request.target] {
      if (*is_answered || !server.machine->has_run_since(start_time)) return;
      world_.report_violation("deadline: {} did not answer {} within {} ms", server.machine->get_name(),
                              target, timeout.count());
    });
  }
  const auto respond_once = [this, is_answered, respond = std::move(respond)](HttpResponse response) {
    if (std::exchange(*is_answered, true))
      return world_.report_violation("deadline: a request was answered twice");
    respond(std::move(response));
  };
  std::string body = std::exchange(request.body, {});
  request.headers.emplace_back("content-length", std::to_string(body.size()));
  auto accepted = server.handler->accept_request(request);
  if (!accepted) return respond_once(std::move(accepted.error()));
  (*accepted)(std::move(body), respond_once);
}

}  // namespace twinstore::sim
