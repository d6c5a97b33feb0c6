#pragma once

#include <map>

#include "common/http.h"
#include "sim/network.h"

namespace twinstore::sim {

// Carries requests from offices to nodes. Offices reach both sites without the inter-site link, so peer
// network faults do not apply. It checks that a running node answers each request once, by its deadline.
class HttpNetwork {
 public:
  HttpNetwork(World& world, Network& network) : world_(world), network_(network) {}

  // `handler` is null while the machine has no process.
  void set_handler(const std::string& origin, Machine& machine, HttpHandler* handler);
  // Each request and each response is lost, or delayed by up to seconds, with these probabilities. A delayed
  // request may arrive after the client has given up and resent it.
  void set_faults(double loss_probability, double delay_probability);

  // The client is valid for the network's lifetime.
  HttpClient& add_client(Machine& machine);

 private:
  class Client : public HttpClient {
   public:
    Client(HttpNetwork& network, Machine& machine) : network_(network), machine_(machine) {}
    void send(const std::string& origin, HttpRequest request, Duration timeout,
              Completion<HttpResponse> done) override;

   private:
    HttpNetwork& network_;
    Machine& machine_;
  };
  struct Server {
    Machine* machine = nullptr;
    HttpHandler* handler = nullptr;
  };

  void transmit(const Machine& source, Machine& target, Task deliver);
  void serve(const Server& server, HttpRequest request, HttpResponder respond);

  World& world_;
  Network& network_;
  std::map<std::string, Server> servers_;
  std::deque<Client> clients_;
  double loss_probability_ = 0;
  double delay_probability_ = 0;
};

}  // namespace twinstore::sim
