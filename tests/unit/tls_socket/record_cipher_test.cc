#include "net/record_cipher.h"

#include <gtest/gtest.h>

#include <cstdlib>
#include <string>
#include <thread>

namespace clustermap::net {
namespace {

constexpr std::string_view kPlaintext = "plaintext";

bool can_round_trip(const CipherKey& encryption_key, const CipherKey& decryption_key) {
  std::string body = std::string(kPlaintext).append(kCipherTagBytes, '\0');
  encrypt_body(encryption_key, {}, "header", body);
  std::string plaintext(kPlaintext.size(), '\0');
  return try_decrypt_body(decryption_key, {}, "header", body, plaintext.data()) && plaintext == kPlaintext;
}

bool can_round_trip() { return can_round_trip(make_cipher_key({1}), make_cipher_key({1})); }

TEST(RecordCipher, DecryptsOnlyWithTheSameKeyInAnyOrderOfKeys) {
  const std::array keys{make_cipher_key({1}), make_cipher_key({2}), make_cipher_key({3})};
  for (const CipherKey& encryption_key : keys) {
    for (const size_t index : {0, 0, 1, 0, 1, 1, 2, 1, 0, 2, 2}) {
      EXPECT_EQ(can_round_trip(encryption_key, keys[index]), encryption_key.bytes == keys[index].bytes);
    }
  }
}

// An application may close its client in either of the following two ways, which encrypts close_notify.
TEST(RecordCipher, WorksInTheDestructorOfAnOlderThreadLocalObject) {
  struct Check {
    ~Check() { EXPECT_TRUE(can_round_trip()); }
  };
  std::jthread([] {
    thread_local const Check check;
    EXPECT_TRUE(can_round_trip());
  }).join();
}

TEST(RecordCipherDeathTest, WorksInAnExitHandler) {
  const auto use_and_exit = [] {
    std::atexit([] { std::_Exit(can_round_trip() ? 0 : 1); });
    std::exit(can_round_trip() ? 2 : 3);
  };
  EXPECT_EXIT(use_and_exit(), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace clustermap::net
