#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <string_view>

#include "base/result.h"
#include "net/record_cipher.h"

namespace clustermap::net {

// The record protocol of an established TLS 1.3 connection with TLS_AES_128_GCM_SHA256 (RFC 8446, sections 5 and 7).
// It replaces the OpenSSL session after the handshake, as kernel TLS does, because that session is a hundred times
// larger; see journal/tls-records.md. OpenSSL still does all cryptography. Every error is final: `connection_closed`
// after close_notify, otherwise `tls_error`.
class TlsRecordLayer {
 public:
  using Secret = std::array<unsigned char, 32>;
  static constexpr size_t kMaxContentBytes = 1 << 14;
  // Below the limit of RFC 8446, section 5.5.
  static constexpr uint64_t kDefaultRecordsPerKey = 1 << 24;

  // The arguments are the application traffic secrets, with which no record has been protected yet.
  // `max_content_bytes` is the negotiated max_fragment_length.
  TlsRecordLayer(const Secret& write_secret, const Secret& read_secret, size_t max_content_bytes = kMaxContentBytes,
                 uint64_t records_per_key = kDefaultRecordsPerKey);

  // Appends the records that hold `plaintext` to `ciphertext`.
  void encrypt_bytes(std::string_view plaintext, std::string& ciphertext);
  // Appends the application data of each complete record to `plaintext`, and keeps an incomplete record.
  // After an error, `plaintext` has the data of the records before the one at fault.
  Status decrypt_bytes(std::string_view ciphertext, std::string& plaintext);
  // Appends the last record: the alert for the error of decrypt_bytes(), or else close_notify. Appends nothing if
  // either end has already sent its last record with an error.
  void encrypt_closing_alert(std::string& ciphertext);

 private:
  struct Direction {
    explicit Direction(const Secret& traffic_secret) { set_secret(traffic_secret); }
    Direction(const Direction&) = delete;
    ~Direction();

    void set_secret(const Secret& traffic_secret);
    void update_key();
    std::array<unsigned char, 12> take_nonce();

    CipherKey key{};
    std::array<unsigned char, 12> initialization_vector{};
    uint64_t sequence_number = 0;
    Secret secret{};
  };

  void encrypt_record(char content_type, std::string_view content, std::string& ciphertext);
  Status decrypt_record(std::string_view record, std::string& plaintext);
  Status handle_handshake_bytes(std::string_view bytes);
  Error record_failure(char alert, std::string_view reason);

  size_t max_content_bytes_;
  uint64_t records_per_key_;
  char closing_alert_ = 0;  // close_notify.
  bool is_write_closed_ = false;
  bool is_key_update_requested_ = false;
  Direction write_;
  std::string partial_record_;
  std::string partial_handshake_message_;
  Direction read_;
};

}  // namespace clustermap::net
