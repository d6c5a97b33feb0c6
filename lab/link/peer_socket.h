#pragma once

#include <cstdint>

namespace twinstore {

// The inode of the other end of the loopback connection `socket`, from sock_diag(7); 0 if it is closed.
uint32_t find_peer_inode(int socket);

}  // namespace twinstore
