#include "net/record_cipher.h"

#include <openssl/evp.h>
#include <unistd.h>

#include <atomic>
#include <memory>
#include <stdexcept>
#include <utility>

#include "os/thread_object.h"

namespace clustermap::net {
namespace {

void check_openssl(bool is_success) {
  if (!is_success) throw std::runtime_error("OpenSSL failed to protect a TLS record");
}

const unsigned char* to_input(std::string_view bytes) { return reinterpret_cast<const unsigned char*>(bytes.data()); }

class Cipher {
 public:
  explicit Cipher(bool is_encryption) : is_encryption_(is_encryption) {
    check_openssl(context_ && EVP_CipherInit_ex2(context_.get(), EVP_aes_128_gcm(), nullptr, nullptr,
                                                 is_encryption ? 1 : 0, nullptr) == 1);
  }

  uint64_t get_key_id() const { return key_id_; }

  // `body` ends with the tag, which a decryption checks and an encryption writes to the same offset of `output`.
  bool try_transform(const CipherKey& key, const CipherNonce& nonce, std::string_view header, std::string_view body,
                     char* output) {
    EVP_CIPHER_CTX* context = context_.get();
    const bool is_new_key = std::exchange(key_id_, 0) != key.id;
    check_openssl(
        EVP_CipherInit_ex2(context, nullptr, is_new_key ? key.bytes.data() : nullptr, nonce.data(), -1, nullptr) == 1);
    key_id_ = key.id;
    const int size = static_cast<int>(body.size() - kCipherTagBytes);
    auto* output_bytes = reinterpret_cast<unsigned char*>(output);
    const auto try_transfer_tag = [&](int operation, const char* bytes) {
      return EVP_CIPHER_CTX_ctrl(context, operation, kCipherTagBytes, const_cast<char*>(bytes) + size) == 1;
    };
    int output_size = 0;
    return EVP_CipherUpdate(context, nullptr, &output_size, to_input(header), static_cast<int>(header.size())) == 1 &&
           EVP_CipherUpdate(context, output_bytes, &output_size, to_input(body), size) == 1 &&
           (is_encryption_ || try_transfer_tag(EVP_CTRL_AEAD_SET_TAG, body.data())) &&
           EVP_CipherFinal_ex(context, output_bytes + size, &output_size) == 1 &&
           (!is_encryption_ || try_transfer_tag(EVP_CTRL_AEAD_GET_TAG, output));
  }

 private:
  bool is_encryption_;
  std::unique_ptr<EVP_CIPHER_CTX, void (*)(EVP_CIPHER_CTX*)> context_{EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free};
  uint64_t key_id_ = 0;  // Of the key in `context_`, or 0.
};

// Setting the key of a few contexts per thread is faster than fetching a context per connection from memory.
struct ThreadCiphers {
  Cipher encryption{true};
  // An agent or a relay reads its feeding link and its mirror in turn.
  std::array<Cipher, 2> decryptions{Cipher(false), Cipher(false)};
  size_t decryption_index = 0;
};

}  // namespace

CipherKey make_cipher_key(const std::array<unsigned char, 16>& bytes) {
  static std::atomic<uint64_t> last_id = 0;
  return {bytes, ++last_id};
}

void encrypt_body(const CipherKey& key, const CipherNonce& nonce, std::string_view header, std::span<char> body) {
  check_openssl(os::get_thread_object<ThreadCiphers>()->encryption.try_transform(
      key, nonce, header, {body.data(), body.size()}, body.data()));
}

bool try_decrypt_body(const CipherKey& key, const CipherNonce& nonce, std::string_view header, std::string_view body,
                      char* plaintext) {
  const auto ciphers = os::get_thread_object<ThreadCiphers>();
  size_t& index = ciphers->decryption_index;
  if (ciphers->decryptions[index].get_key_id() != key.id) index = 1 - index;
  return ciphers->decryptions[index].try_transform(key, nonce, header, body, plaintext);
}

}  // namespace clustermap::net
