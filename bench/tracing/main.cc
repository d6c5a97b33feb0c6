// Measures the CPU time that RequestMonitor adds to a request: its trace, its id and the counts by office and
// key.

#include <ctime>
#include <random>

#include "net/event_loop.h"
#include "node/request_monitor.h"

namespace twinstore {
namespace {

constexpr int kRequestCount = 500'000;
constexpr int kDistinctRequestCount = 4096;
constexpr int kOfficeCount = 190;

double read_cpu_micros() { return static_cast<double>(std::clock()) * 1e6 / CLOCKS_PER_SEC; }

// Every key is new to the sketch, which is its slowest case. A request without mutations stands for a Get.
void measure_requests(int mutation_count, int condition_count) {
  EventLoop loop;
  const ClusterMap map;
  RequestMonitor monitor(1, loop, map);
  Credential credential;
  credential.set_name("offices");
  std::mt19937_64 generator(loop.generate_random());
  const auto draw_key = [&] { return fmt::format("north/{{c{:08}}}/license", generator() % 100'000'000); };
  std::vector<std::pair<HttpRequest, v1::CommitRequest>> requests(kDistinctRequestCount);
  for (auto& [head, request] : requests) {
    head = {.headers = {{"twinstore-office", fmt::format("office{}", generator() % kOfficeCount)},
                        {std::string(kActorHeader), "clerk%200412"}},
            .source_address = "10.4.17.3"};
    for (int index = 0; index < mutation_count; ++index) request.add_mutations()->set_key(draw_key());
    for (int index = 0; index < condition_count; ++index) request.add_conditions()->set_key(draw_key());
  }
  const double start_micros = read_cpu_micros();
  for (int index = 0; index < kRequestCount; ++index) {
    const auto& [head, request] = requests[index % kDistinctRequestCount];
    const RequestMonitor::Trace trace = monitor.start_trace(head, "Commit", true);
    std::ignore = RequestMonitor::identify_caller(head.headers, credential, *trace);
    const HttpResponder respond = monitor.observe_response(trace, [](const HttpResponse&) {});
    monitor.record_keys(request, *trace);
    if (mutation_count > 0) monitor.observe_outcome(*trace, [](const auto&) {})(v1::CommitResponse());
    respond({});
  }
  const double end_micros = read_cpu_micros();
  v1::NodeStatistics statistics;
  monitor.fill_statistics(statistics);
  fmt::print("{} writes and {} reads: {:.2f} us a request, {:.0f} us a report\n", mutation_count,
             condition_count, (end_micros - start_micros) / kRequestCount, read_cpu_micros() - end_micros);
}

}  // namespace
}  // namespace twinstore

int main() {
  for (const auto [mutation_count, condition_count] : {std::pair{0, 1}, {6, 2}, {8, 8}, {500, 0}})
    twinstore::measure_requests(mutation_count, condition_count);
}
