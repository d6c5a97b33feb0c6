#pragma once

#include <boost/asio/ip/address.hpp>
#include <span>

#include "common/result.h"

// Makes the kernel ignore connection requests by source address, which costs less than accepting and closing.
namespace twinstore {

// The program of a longer list might exceed net.core.optmem_max.
inline constexpr size_t kMaxBlockedSourceCount = 256;

// The same on every node, and in the kernel's filter.
uint32_t hash_source_address(const boost::asio::ip::address& address);

// Drops the SYN segments from the first kMaxBlockedSourceCount of `source_hashes` at the listening socket
// `descriptor`, and no longer those of an earlier call. Established connections are not affected. After a
// failure nothing is dropped.
Result<> attach_syn_filter(int descriptor, std::span<const uint32_t> source_hashes);
// An accepted socket inherits the filter, and holds its memory until this call.
void detach_syn_filter(int descriptor);

}  // namespace twinstore
