#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <string_view>

#include "base/result.h"

namespace clustermap::net {

// The record protocol of an established TLS 1.3 connection with TLS_AES_128_GCM_SHA256 (RFC 8446, sections 5 and 7).
// It replaces the OpenSSL session after the handshake, as kernel TLS does, because that session is a hundred times
// larger; see journal/tls-records.md. OpenSSL still does all cryptography. Every error is `tls_error` and is final.
class TlsRecordLayer {
 public:
  using Secret = std::array<unsigned char, 32>;
  // Below the limit of RFC 8446, section 5.5.
  static constexpr uint64_t kDefaultRecordsPerKey = 1 << 24;

  // The arguments are the application traffic secrets, with which no record has been protected yet.
  TlsRecordLayer(const Secret& write_secret, const Secret& read_secret,
                 uint64_t records_per_key = kDefaultRecordsPerKey);

  // Appends the records that hold `plaintext` to `ciphertext`.
  void encrypt_bytes(std::string_view plaintext, std::string& ciphertext);
  // Appends the application data of each complete record to `plaintext`, and keeps an incomplete record.
  Status decrypt_bytes(std::string_view ciphertext, std::string& plaintext);

 private:
  struct Direction {
    explicit Direction(const Secret& traffic_secret) { set_secret(traffic_secret); }
    Direction(const Direction&) = delete;
    ~Direction();

    void set_secret(const Secret& traffic_secret);
    void update_key();
    std::array<unsigned char, 12> take_nonce();

    std::array<unsigned char, 16> key{};
    std::array<unsigned char, 12> initialization_vector{};
    uint64_t sequence_number = 0;
    Secret secret{};
  };

  void encrypt_record(char content_type, std::string_view content, std::string& ciphertext);
  Status decrypt_record(std::string_view record, std::string& plaintext);
  Status handle_handshake_bytes(std::string_view bytes);

  uint64_t records_per_key_;
  bool is_key_update_requested_ = false;
  Direction write_;
  std::string partial_record_;
  std::string partial_handshake_message_;
  Direction read_;
};

}  // namespace clustermap::net
