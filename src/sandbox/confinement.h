#pragma once

// Irreversible restrictions of a worker's processes. A forbidden system call fails with EPERM: if it were fatal, an
// optional call inside a library, such as the allocator, would turn a valid command into a fault.
// Both functions throw std::system_error if the kernel refuses.
namespace clustermap::sandbox {

// Sets the resource limits and forbids opening files, creating sockets and executing programs.
void confine_zygote();
// In a child of a confined zygote: also forbids forking, signaling and receiving descriptors. What remains is memory
// management, signal handling, and reading and writing the descriptors that are already open.
void confine_executor();

}  // namespace clustermap::sandbox
