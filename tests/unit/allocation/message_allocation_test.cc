// protobuf promises no exception safety, but libclustermap continues after std::bad_alloc.
#include <gtest/gtest.h>
#include <unistd.h>

#include <cstring>

#include "protocol/agent.pb.h"
#include "protocol/epoch_codec.h"

namespace {

int64_t allocation_budget = INT64_MAX;

}  // namespace

// An uninitialized pointer in the returned memory is invalid.
void* operator new(size_t size, const std::nothrow_t&) noexcept {
  void* memory = --allocation_budget >= 0 ? std::malloc(size) : nullptr;
  return memory != nullptr ? std::memset(memory, 0xAB, size) : nullptr;
}

void* operator new(size_t size) {
  if (void* memory = operator new(size, std::nothrow)) return memory;
  throw std::bad_alloc();
}

[[gnu::noinline]] void operator delete(void* memory) noexcept { std::free(memory); }
[[gnu::noinline]] void operator delete(void* memory, size_t) noexcept { std::free(memory); }

namespace clustermap {
namespace {

// Lets each allocation of `work` fail in turn, and exits without a leak check: protobuf's constructors leak then.
[[noreturn]] void fail_each_allocation(const std::function<void()>& work) {
  for (int64_t budget = 0;; ++budget) {
    try {
      allocation_budget = budget;
      work();
      _exit(budget > 0 ? 0 : 1);
    } catch (const std::bad_alloc&) {
      continue;
    }
  }
}

template <typename Message>
void copy_and_parse(const Message& message) {
  Message copy = message;
  copy.MergeFrom(message);
  copy.ParseFromString(message.SerializeAsString());
}

TEST(MessageAllocationDeathTest, EncodingASnapshotWithOmittedSections) {
  const auto encode_chunk = [] { SnapshotEncoder({}, to_mask(Section::kPools)).encode_next_chunk(); };
  EXPECT_EXIT(fail_each_allocation(encode_chunk), testing::ExitedWithCode(0), "");
}

TEST(MessageAllocationDeathTest, CopyingAndParsingOneofsAndRepeatedFields) {
  pb::RelayEvent relay_event;
  for (int index = 0; index < 10; ++index) {
    add_write(*relay_event.mutable_delta()->mutable_writes(), std::string(40, 'k'), std::string(40, 'v'));
    relay_event.mutable_delta()->add_omitted_digests(std::string(32, 'd'));
  }
  pb::AttachmentEvent agent_event;
  *agent_event.mutable_epoch()->mutable_delta() = relay_event.delta();
  EXPECT_EXIT(fail_each_allocation([&] { copy_and_parse(relay_event); }), testing::ExitedWithCode(0), "");
  EXPECT_EXIT(fail_each_allocation([&] { copy_and_parse(agent_event); }), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace clustermap
