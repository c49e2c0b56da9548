#pragma once

#include <cstddef>

#include "os/descriptors.h"

// Memory files that one process writes and others can only read. Errors are std::system_error.
namespace clustermap {

// Returns the address. A non-null `address` replaces the mapping there.
char* map_memory(void* address, size_t byte_count, int protection, int flags, int descriptor = -1, size_t offset = 0);

// The file takes memory only for the pages that are written.
UniqueDescriptor create_memory_file(size_t byte_count);
// Afterwards only the existing mappings can change the file, however a process obtains or reopens its descriptor.
void seal_memory_file(int descriptor);
// Throws unless the file is sealed and has `byte_count` bytes, so that no access to a mapping of it can raise SIGBUS.
void check_memory_file(int descriptor, size_t byte_count);

}  // namespace clustermap
