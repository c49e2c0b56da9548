#include "net/record_cipher.h"

#include <openssl/core_dispatch.h>
#include <openssl/core_names.h>
#include <openssl/evp.h>
#include <openssl/provider.h>
#include <unistd.h>

#include <atomic>
#include <memory>
#include <stdexcept>
#include <string>
#include <utility>

namespace clustermap::net {
namespace {

void check_openssl(bool is_success) {
  if (!is_success) throw std::runtime_error("OpenSSL failed to protect a TLS record");
}

const unsigned char* to_input(std::string_view bytes) { return reinterpret_cast<const unsigned char*>(bytes.data()); }

// One direction of the configured provider's cipher. It calls the provider's functions itself, because the EVP layer
// around them costs more than the encryption of a short record; see journal/agent-wakeup.md.
class Cipher {
 public:
  explicit Cipher(bool is_encryption) {
    check_openssl(algorithm_ != nullptr);
    const OSSL_PROVIDER* provider = EVP_CIPHER_get0_provider(algorithm_.get());
    int is_uncacheable = 0;
    const OSSL_ALGORITHM* algorithms = OSSL_PROVIDER_query_operation(provider, OSSL_OP_CIPHER, &is_uncacheable);
    const OSSL_ALGORITHM* match = algorithms;
    const auto get_first_name = [](std::string_view names) { return std::string(names.substr(0, names.find(':'))); };
    while (EVP_CIPHER_is_a(algorithm_.get(), get_first_name(match->algorithm_names).c_str()) != 1) ++match;
    for (const OSSL_DISPATCH* entry = match->implementation; entry->function_id != 0; ++entry) {
      const int id = entry->function_id;
      if (id == OSSL_FUNC_CIPHER_NEWCTX)
        context_ = OSSL_FUNC_cipher_newctx(entry)(OSSL_PROVIDER_get0_provider_ctx(provider));
      if (id == OSSL_FUNC_CIPHER_FREECTX) free_context_ = OSSL_FUNC_cipher_freectx(entry);
      if (id == OSSL_FUNC_CIPHER_ENCRYPT_INIT && is_encryption) initialize_ = OSSL_FUNC_cipher_encrypt_init(entry);
      if (id == OSSL_FUNC_CIPHER_DECRYPT_INIT && !is_encryption) initialize_ = OSSL_FUNC_cipher_decrypt_init(entry);
      if (id == OSSL_FUNC_CIPHER_UPDATE) update_ = OSSL_FUNC_cipher_update(entry);
      if (id == OSSL_FUNC_CIPHER_FINAL) finish_ = OSSL_FUNC_cipher_final(entry);
      if (id == OSSL_FUNC_CIPHER_GET_CTX_PARAMS) get_parameters_ = OSSL_FUNC_cipher_get_ctx_params(entry);
    }
    OSSL_PROVIDER_unquery_operation(provider, OSSL_OP_CIPHER, algorithms);
    check_openssl(context_ != nullptr);
  }
  Cipher(const Cipher&) = delete;
  ~Cipher() { free_context_(context_); }

  uint64_t get_key_id() const { return key_id_; }

  // A decryption has the tag in `parameters`.
  bool try_transform(const CipherKey& key, const CipherNonce& nonce, const OSSL_PARAM* parameters,
                     std::string_view header, std::string_view input, char* output) {
    const bool is_new_key = std::exchange(key_id_, 0) != key.id;
    check_openssl(initialize_(context_, is_new_key ? key.bytes.data() : nullptr, is_new_key ? key.bytes.size() : 0,
                              nonce.data(), nonce.size(), parameters) == 1);
    key_id_ = key.id;
    auto* output_bytes = reinterpret_cast<unsigned char*>(output);
    size_t size = 0;
    return update_(context_, nullptr, &size, header.size(), to_input(header), header.size()) == 1 &&
           update_(context_, output_bytes, &size, input.size(), to_input(input), input.size()) == 1 &&
           finish_(context_, output_bytes + input.size(), &size, 0) == 1;
  }

  bool try_get_parameters(OSSL_PARAM* parameters) { return get_parameters_(context_, parameters) == 1; }

 private:
  // Keeps the provider loaded.
  std::unique_ptr<EVP_CIPHER, void (*)(EVP_CIPHER*)> algorithm_{EVP_CIPHER_fetch(nullptr, "AES-128-GCM", nullptr),
                                                                EVP_CIPHER_free};
  void* context_ = nullptr;
  OSSL_FUNC_cipher_freectx_fn* free_context_ = nullptr;
  OSSL_FUNC_cipher_encrypt_init_fn* initialize_ = nullptr;
  OSSL_FUNC_cipher_update_fn* update_ = nullptr;
  OSSL_FUNC_cipher_final_fn* finish_ = nullptr;
  OSSL_FUNC_cipher_get_ctx_params_fn* get_parameters_ = nullptr;
  uint64_t key_id_ = 0;  // Of the key in `context_`, or 0.
};

// Setting the key of a few contexts per thread is faster than fetching a context per connection from memory.
struct ThreadCiphers {
  Cipher encryption{true};
  // An agent or a relay reads its feeding link and its mirror in turn.
  std::array<Cipher, 2> decryptions{Cipher(false), Cipher(false)};
  size_t decryption_index = 0;
};

// A connection may be closed after the thread-local objects have been destroyed, and on the main thread even after
// OpenSSL's exit handler. The main thread therefore keeps its ciphers, and another one creates them again.
std::shared_ptr<ThreadCiphers> get_thread_ciphers() {
  thread_local ThreadCiphers* ciphers = new ThreadCiphers;
  struct Owner {
    ~Owner() {
      if (gettid() != getpid()) delete std::exchange(ciphers, nullptr);
    }
  };
  thread_local const Owner owner;
  if (ciphers == nullptr) return std::make_shared<ThreadCiphers>();
  return {std::shared_ptr<void>(), ciphers};
}

std::array<OSSL_PARAM, 2> make_tag_parameters(const char* tag) {
  return {
      {OSSL_PARAM_octet_string(OSSL_CIPHER_PARAM_AEAD_TAG, const_cast<char*>(tag), kCipherTagBytes), OSSL_PARAM_END}};
}

}  // namespace

CipherKey make_cipher_key(const std::array<unsigned char, 16>& bytes) {
  static std::atomic<uint64_t> last_id = 0;
  return {bytes, ++last_id};
}

void encrypt_body(const CipherKey& key, const CipherNonce& nonce, std::string_view header, std::span<char> body) {
  const auto ciphers = get_thread_ciphers();
  Cipher& cipher = ciphers->encryption;
  const size_t size = body.size() - kCipherTagBytes;
  check_openssl(cipher.try_transform(key, nonce, nullptr, header, {body.data(), size}, body.data()) &&
                cipher.try_get_parameters(make_tag_parameters(body.data() + size).data()));
}

bool try_decrypt_body(const CipherKey& key, const CipherNonce& nonce, std::string_view header, std::string_view body,
                      char* plaintext) {
  const auto ciphers = get_thread_ciphers();
  size_t& index = ciphers->decryption_index;
  if (ciphers->decryptions[index].get_key_id() != key.id) index = 1 - index;
  Cipher& cipher = ciphers->decryptions[index];
  const size_t size = body.size() - kCipherTagBytes;
  return cipher.try_transform(key, nonce, make_tag_parameters(body.data() + size).data(), header, body.substr(0, size),
                              plaintext);
}

}  // namespace clustermap::net
