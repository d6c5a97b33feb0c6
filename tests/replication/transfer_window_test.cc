#include "replication/pacing/transfer_window.h"

#include <gtest/gtest.h>

namespace twinstore {
namespace {

// Returns the factor by which `ack`, for a whole window, changes the window of a link with a 2 ms round trip.
double measure_growth(TransferWindow::Acknowledgement ack) {
  TransferWindow window;
  const Time now{};
  window.start_sending(now);
  window.handle_ack({.round_trip = 2ms}, now);
  ack.bytes = window.get_bytes();
  window.finish_sending(ack.bytes, now);
  window.handle_ack(ack, now);
  return static_cast<double>(window.get_bytes()) / static_cast<double>(ack.bytes);
}

TEST(TransferWindowTest, DoublesWithoutAQueue) {
  EXPECT_EQ(measure_growth({.round_trip = 10ms, .heartbeat_round_trip = 2ms}), 2);
}

TEST(TransferWindowTest, HalvesBeforeHeartbeatsShowAQueue) {
  EXPECT_EQ(measure_growth({.round_trip = 100ms, .heartbeat_round_trip = 2ms}), 0.5);
}

TEST(TransferWindowTest, BusyEventLoopIsNoQueue) {
  EXPECT_EQ(measure_growth({.round_trip = 100ms, .loop_delay = 40ms, .heartbeat_round_trip = 4ms}), 2);
}

TEST(TransferWindowTest, BusyEventLoopHidesNoQueue) {
  EXPECT_EQ(measure_growth({.round_trip = 100ms, .loop_delay = 40ms, .heartbeat_round_trip = 60ms}), 0.5);
}

}  // namespace
}  // namespace twinstore
