#include "net/tls_record_layer.h"

#include <fmt/format.h>
#include <openssl/evp.h>
#include <openssl/hmac.h>
#include <openssl/ssl.h>

#include <algorithm>
#include <stdexcept>
#include <utility>

#include "net/record_cipher.h"
#include "os/fork_blocker.h"

namespace clustermap::net {
namespace {

using namespace std::string_view_literals;

constexpr size_t kHeaderBytes = SSL3_RT_HEADER_LENGTH;
constexpr size_t kHandshakeHeaderBytes = SSL3_HM_HEADER_LENGTH;
constexpr std::string_view kHeaderPrefix = "\x17\x03\x03";
constexpr std::string_view kKeyUpdate = "\x18\0\0\1\0"sv;
constexpr std::string_view kKeyUpdateWithRequest = "\x18\0\0\1\1"sv;

const unsigned char* to_bytes(std::string_view text) { return reinterpret_cast<const unsigned char*>(text.data()); }

size_t read_big_endian(std::string_view bytes) {
  size_t value = 0;
  for (const unsigned char byte : bytes) value = value << 8 | byte;
  return value;
}

// HKDF-Expand-Label with an empty context. One HMAC block holds the output.
template <size_t size>
std::array<unsigned char, size> expand_label(const TlsRecordLayer::Secret& secret, std::string_view label) {
  std::string input{0, static_cast<char>(size), static_cast<char>(label.size())};
  input.append(label).append("\0\1"sv);
  TlsRecordLayer::Secret block;
  const os::ForkBlocker fork_blocker;
  if (HMAC(EVP_sha256(), secret.data(), static_cast<int>(secret.size()), to_bytes(input), input.size(), block.data(),
           nullptr) == nullptr) {
    throw std::runtime_error("OpenSSL failed to derive a TLS key");
  }
  std::array<unsigned char, size> output;
  std::copy_n(block.begin(), size, output.begin());
  return output;
}

}  // namespace

TlsRecordLayer::Direction::~Direction() { OPENSSL_cleanse(this, sizeof(*this)); }

void TlsRecordLayer::Direction::set_secret(const Secret& traffic_secret) {
  secret = traffic_secret;
  key = make_cipher_key(expand_label<16>(secret, "tls13 key"));
  initialization_vector = expand_label<12>(secret, "tls13 iv");
  sequence_number = 0;
}

void TlsRecordLayer::Direction::update_key() { set_secret(expand_label<32>(secret, "tls13 traffic upd")); }

std::array<unsigned char, 12> TlsRecordLayer::Direction::take_nonce() {
  auto nonce = initialization_vector;
  for (size_t index = 0; index < sizeof(sequence_number); ++index) {
    nonce[nonce.size() - 1 - index] ^= static_cast<unsigned char>(sequence_number >> (8 * index));
  }
  ++sequence_number;
  return nonce;
}

TlsRecordLayer::TlsRecordLayer(const Secret& write_secret, const Secret& read_secret, size_t max_content_bytes,
                               uint64_t records_per_key)
    : max_content_bytes_(max_content_bytes),
      records_per_key_(records_per_key),
      write_(write_secret),
      read_(read_secret) {}

void TlsRecordLayer::encrypt_bytes(std::string_view plaintext, std::string& ciphertext) {
  if (is_write_closed_) return;
  for (size_t offset = 0; offset < plaintext.size(); offset += max_content_bytes_) {
    if (is_key_update_requested_ || write_.sequence_number >= records_per_key_) {
      encrypt_record(SSL3_RT_HANDSHAKE, kKeyUpdate, ciphertext);
      write_.update_key();
      is_key_update_requested_ = false;
    }
    encrypt_record(SSL3_RT_APPLICATION_DATA, plaintext.substr(offset, max_content_bytes_), ciphertext);
  }
}

Status TlsRecordLayer::decrypt_bytes(std::string_view ciphertext, std::string& plaintext) {
  std::string joined;
  if (!partial_record_.empty()) {
    joined.swap(partial_record_);
    ciphertext = joined.append(ciphertext);
  }
  while (ciphertext.size() >= kHeaderBytes) {
    const size_t size = read_big_endian(ciphertext.substr(kHeaderPrefix.size(), 2));
    if (!ciphertext.starts_with(kHeaderPrefix) || size <= kCipherTagBytes) {
      return record_failure(SSL_AD_UNEXPECTED_MESSAGE, "invalid record header");
    }
    if (size > kMaxContentBytes + 1 + kCipherTagBytes) {
      return record_failure(SSL_AD_RECORD_OVERFLOW, fmt::format("a record has {} bytes", size));
    }
    if (ciphertext.size() < kHeaderBytes + size) break;
    if (Status status = decrypt_record(ciphertext.substr(0, kHeaderBytes + size), plaintext); !status) return status;
    ciphertext.remove_prefix(kHeaderBytes + size);
  }
  partial_record_.append(ciphertext);
  return {};
}

void TlsRecordLayer::encrypt_closing_alert(std::string& ciphertext) {
  if (std::exchange(is_write_closed_, true)) return;
  const char level = closing_alert_ == SSL_AD_CLOSE_NOTIFY ? SSL3_AL_WARNING : SSL3_AL_FATAL;
  encrypt_record(SSL3_RT_ALERT, std::string{level, closing_alert_}, ciphertext);
}

Error TlsRecordLayer::record_failure(char alert, std::string_view reason) {
  closing_alert_ = alert;
  return {ErrorCode::kTlsError, fmt::format("TLS failed: {}", reason)};
}

void TlsRecordLayer::encrypt_record(char content_type, std::string_view content, std::string& ciphertext) {
  const size_t start_offset = ciphertext.size();
  const size_t size = content.size() + 1 + kCipherTagBytes;
  ciphertext.append(kHeaderPrefix).append({static_cast<char>(size >> 8), static_cast<char>(size)}).append(content);
  ciphertext.append(1, content_type).append(kCipherTagBytes, '\0');
  char* header = &ciphertext[start_offset];
  encrypt_body(write_.key, write_.take_nonce(), {header, kHeaderBytes}, {header + kHeaderBytes, size});
}

Status TlsRecordLayer::decrypt_record(std::string_view record, std::string& plaintext) {
  const size_t body_size = record.size() - kHeaderBytes - kCipherTagBytes;
  std::array<char, kMaxContentBytes + 1> body;
  if (!try_decrypt_body(read_.key, read_.take_nonce(), record.substr(0, kHeaderBytes), record.substr(kHeaderBytes),
                        body.data())) {
    return record_failure(SSL_AD_BAD_RECORD_MAC, "a record fails authentication");
  }

  const std::string_view padded(body.data(), body_size);
  const size_t type_offset = padded.find_last_not_of('\0');
  if (type_offset == std::string_view::npos)
    return record_failure(SSL_AD_UNEXPECTED_MESSAGE, "a record has no content type");
  const char content_type = padded[type_offset];
  const std::string_view content = padded.substr(0, type_offset);
  if (content.size() > max_content_bytes_) {
    return record_failure(SSL_AD_RECORD_OVERFLOW, fmt::format("a record has {} bytes, and max_fragment_length is {}",
                                                              content.size(), max_content_bytes_));
  }
  if (content_type == SSL3_RT_HANDSHAKE) return handle_handshake_bytes(content);
  if (content_type == SSL3_RT_ALERT && content.size() == 2) {
    if (content[1] == SSL_AD_CLOSE_NOTIFY) return Error{ErrorCode::kConnectionClosed, "the peer closed the connection"};
    is_write_closed_ = true;
    return record_failure(0, fmt::format("the peer sent the alert '{}'", SSL_alert_desc_string_long(content[1])));
  }
  if (content_type != SSL3_RT_APPLICATION_DATA || !partial_handshake_message_.empty()) {
    return record_failure(SSL_AD_UNEXPECTED_MESSAGE, fmt::format("unexpected content type {:d}", content_type));
  }
  plaintext.append(content);
  return {};
}

// Session tickets are discarded.
Status TlsRecordLayer::handle_handshake_bytes(std::string_view bytes) {
  std::string_view input = partial_handshake_message_.append(bytes);
  while (input.size() >= kHandshakeHeaderBytes) {
    const size_t size = kHandshakeHeaderBytes + read_big_endian(input.substr(1, 3));
    if (size > kMaxContentBytes)
      return record_failure(SSL_AD_DECODE_ERROR, fmt::format("a handshake message has {} bytes", size));
    if (input.size() < size) break;
    // Comparing all of `input` enforces that a key update ends its record.
    if (input == kKeyUpdate || input == kKeyUpdateWithRequest) {
      read_.update_key();
      is_key_update_requested_ |= input == kKeyUpdateWithRequest;
    } else if (input[0] != SSL3_MT_NEWSESSION_TICKET) {
      return record_failure(SSL_AD_UNEXPECTED_MESSAGE,
                            fmt::format("unexpected handshake message of type {:d}", input[0]));
    }
    input.remove_prefix(size);
  }
  partial_handshake_message_ = std::string(input);
  return {};
}

}  // namespace clustermap::net
