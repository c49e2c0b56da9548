#pragma once

#include <fcntl.h>
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <memory>
#include <string>
#include <string_view>

namespace clustermap::net {

// Prototype: the frames of one subscriber in memory that it shares with a relay on its host. Each subscriber has its
// own buffer, so one that is fenced sees nothing further. See journal/shared-memory-transport.md.
class SharedBuffer {
 public:
  SharedBuffer(int memory_descriptor, int event_descriptor)
      : memory_descriptor(memory_descriptor),
        event_descriptor(event_descriptor),
        layout_(static_cast<Layout*>(
            mmap(nullptr, sizeof(Layout), PROT_READ | PROT_WRITE, MAP_SHARED, memory_descriptor, 0))) {}

  ~SharedBuffer() {
    munmap(layout_, sizeof(Layout));
    close(memory_descriptor);
    close(event_descriptor);
  }

  static std::unique_ptr<SharedBuffer> create_buffer() {
    const int descriptor = memfd_create("clustermap", MFD_CLOEXEC);
    if (ftruncate(descriptor, sizeof(Layout)) != 0) return nullptr;
    return std::make_unique<SharedBuffer>(descriptor, eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  }

  // Trusts the subscriber's numbers. A product would receive sealed descriptors over a Unix socket.
  static std::unique_ptr<SharedBuffer> open_buffer(int process_id, int memory_descriptor, int event_descriptor) {
    const long process = syscall(SYS_pidfd_open, process_id, 0);
    auto buffer = std::make_unique<SharedBuffer>(syscall(SYS_pidfd_getfd, process, memory_descriptor, 0),
                                                 syscall(SYS_pidfd_getfd, process, event_descriptor, 0));
    close(static_cast<int>(process));
    return buffer->layout_ == MAP_FAILED ? nullptr : std::move(buffer);
  }

  // Returns false if the reader is too far behind.
  bool write_bytes(std::string_view bytes) {
    if (layout_->read_offset.load(std::memory_order_acquire) == write_offset_) base_offset_ = write_offset_;
    if (write_offset_ - base_offset_ + bytes.size() > sizeof(layout_->data)) return false;
    layout_->base_offset = base_offset_;
    write_offset_ += bytes.copy(layout_->data + (write_offset_ - base_offset_), bytes.size());
    layout_->write_offset.store(write_offset_, std::memory_order_release);
    return eventfd_write(event_descriptor, 1) == 0;
  }

  // Returns false if there is nothing to read.
  bool read_available(std::string& output) {
    const uint64_t end_offset = layout_->write_offset.load(std::memory_order_acquire);
    const uint64_t start_offset = layout_->read_offset.load(std::memory_order_relaxed);
    if (start_offset == end_offset) return false;
    output.append(layout_->data + (start_offset - layout_->base_offset), end_offset - start_offset);
    layout_->read_offset.store(end_offset, std::memory_order_release);
    return true;
  }

  const int memory_descriptor;
  const int event_descriptor;

 private:
  struct Layout {
    std::atomic<uint64_t> read_offset;
    std::atomic<uint64_t> write_offset;
    std::atomic<uint64_t> base_offset;  // Of data[0].
    char data[256 << 10];
  };

  Layout* layout_;
  uint64_t write_offset_ = 0;
  uint64_t base_offset_ = 0;
};

}  // namespace clustermap::net
