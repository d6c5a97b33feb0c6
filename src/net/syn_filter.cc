#include "net/syn_filter.h"

#include <linux/filter.h>
#include <netinet/ip.h>
#include <netinet/ip6.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <boost/endian/conversion.hpp>
#include <vector>

#include "common/files.h"

namespace twinstore {
namespace {

// 2^32 divided by the golden ratio, which spreads consecutive addresses evenly.
constexpr uint32_t kHashMultiplier = 0x9e3779b1;
constexpr uint32_t kWordBytes = 4;
// A filter returns how many bytes of the packet to keep.
constexpr sock_filter kKeepPacket = BPF_STMT(BPF_RET | BPF_K, UINT32_MAX);
constexpr sock_filter kDropPacket = BPF_STMT(BPF_RET | BPF_K, 0);
// Offsets from 0 are in the TCP header.
constexpr auto kIpHeaderOffset = static_cast<uint32_t>(SKF_NET_OFF);

using Program = std::vector<sock_filter>;

// Leaves hash_source_address() of the address at `offset` of the IP header in the accumulator.
Program build_hash_program(uint32_t offset, uint32_t byte_count) {
  Program program = {BPF_STMT(BPF_LD | BPF_IMM, 0)};
  for (uint32_t position = offset; position < offset + byte_count; position += kWordBytes) {
    program.insert(
        program.end(),
        {BPF_STMT(BPF_MISC | BPF_TAX, 0), BPF_STMT(BPF_LD | BPF_W | BPF_ABS, kIpHeaderOffset + position),
         BPF_STMT(BPF_ALU | BPF_ADD | BPF_X, 0), BPF_STMT(BPF_ALU | BPF_MUL | BPF_K, kHashMultiplier)});
  }
  return program;
}

Program build_filter_program(std::span<const uint32_t> source_hashes) {
  const Program ipv4_hash = build_hash_program(offsetof(iphdr, saddr), sizeof(in_addr));
  const Program ipv6_hash = build_hash_program(offsetof(ip6_hdr, ip6_src), sizeof(in6_addr));
  Program program = {
      BPF_STMT(BPF_LD | BPF_B | BPF_ABS, offsetof(tcphdr, th_flags)),
      BPF_JUMP(BPF_JMP | BPF_JSET | BPF_K, TH_SYN, 1, 0),
      kKeepPacket,
      BPF_STMT(BPF_LD | BPF_B | BPF_ABS, kIpHeaderOffset),
      BPF_STMT(BPF_ALU | BPF_RSH | BPF_K, 4),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, IPVERSION, 0, static_cast<uint8_t>(ipv4_hash.size() + 1)),
  };
  program.insert(program.end(), ipv4_hash.begin(), ipv4_hash.end());
  program.push_back(BPF_STMT(BPF_JMP | BPF_JA, static_cast<uint32_t>(ipv6_hash.size())));
  program.insert(program.end(), ipv6_hash.begin(), ipv6_hash.end());
  for (const uint32_t hash : source_hashes)
    program.insert(program.end(), {BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, hash, 0, 1), kDropPacket});
  program.push_back(kKeepPacket);
  return program;
}

uint32_t hash_words(std::span<const unsigned char> bytes) {
  uint32_t hash = 0;
  for (size_t position = 0; position < bytes.size(); position += kWordBytes)
    hash = (hash + boost::endian::load_big_u32(&bytes[position])) * kHashMultiplier;
  return hash;
}

}  // namespace

uint32_t hash_source_address(const boost::asio::ip::address& address) {
  if (address.is_v4()) return hash_words(address.to_v4().to_bytes());
  // A dual-stack socket reports a mapped address, but its filter sees the IPv4 header.
  const auto bytes = address.to_v6().to_bytes();
  return hash_words(std::span(bytes).last(address.to_v6().is_v4_mapped() ? sizeof(in_addr) : bytes.size()));
}

Result<> attach_syn_filter(int descriptor, std::span<const uint32_t> source_hashes) {
  if (source_hashes.empty()) {
    detach_syn_filter(descriptor);
    return {};
  }
  Program program =
      build_filter_program(source_hashes.first(std::min(source_hashes.size(), kMaxBlockedSourceCount)));
  const sock_fprog filter{.len = static_cast<uint16_t>(program.size()), .filter = program.data()};
  if (setsockopt(descriptor, SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof(filter)) == 0) return {};
  const std::string message = get_errno_message();
  detach_syn_filter(descriptor);
  return make_error(ErrorCode::kUnavailable, "SO_ATTACH_FILTER failed: {}", message);
}

void detach_syn_filter(int descriptor) {
  const int unused_value = 0;
  // Fails only if there is no filter.
  setsockopt(descriptor, SOL_SOCKET, SO_DETACH_FILTER, &unused_value, sizeof(unused_value));
}

}  // namespace twinstore
