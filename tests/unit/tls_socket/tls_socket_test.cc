// TlsSocket against an ordinary OpenSSL session, in both roles.
#include "net/tls_socket.h"

#include <gmock/gmock.h>
#include <openssl/err.h>
#include <openssl/ssl.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <array>

namespace clustermap::net {
namespace {

using testing::HasSubstr;

// Has and trusts a self-signed certificate for the host "relay".
std::shared_ptr<SSL_CTX> create_context() {
  const std::shared_ptr<EVP_PKEY> key(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"), EVP_PKEY_free);
  const std::shared_ptr<X509> certificate(X509_new(), X509_free);
  X509_NAME* name = X509_get_subject_name(certificate.get());
  X509_NAME_add_entry_by_txt(name, "CN", MBSTRING_ASC, reinterpret_cast<const unsigned char*>("relay"), -1, -1, 0);
  X509_set_issuer_name(certificate.get(), name);
  X509_gmtime_adj(X509_getm_notBefore(certificate.get()), -3600);
  X509_gmtime_adj(X509_getm_notAfter(certificate.get()), 3600);
  X509_set_pubkey(certificate.get(), key.get());
  X509_sign(certificate.get(), key.get(), EVP_sha256());

  std::shared_ptr<SSL_CTX> context(SSL_CTX_new(TLS_method()), SSL_CTX_free);
  SSL_CTX_use_cert_and_key(context.get(), certificate.get(), key.get(), nullptr, 1);
  X509_STORE_add_cert(SSL_CTX_get_cert_store(context.get()), certificate.get());
  SSL_CTX_set_verify(context.get(), SSL_VERIFY_PEER, nullptr);
  SSL_CTX_set_ciphersuites(context.get(), "TLS_AES_128_GCM_SHA256");
  return context;
}

std::string make_payload(size_t size) {
  std::string payload;
  for (size_t index = 0; index < size; ++index) payload += static_cast<char>(index % 251);
  return payload;
}

// The parameter is true if the TlsSocket is the server.
class TlsSocketTest : public testing::TestWithParam<bool> {
 protected:
  Status connect_to_peer(const std::string& peer_host = "relay") {
    std::array<int, 2> descriptors{};
    EXPECT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, descriptors.data()), 0);
    BIO* bio = BIO_new_socket(descriptors[1], BIO_CLOSE);
    SSL_set_bio(peer.get(), bio, bio);
    if (GetParam()) {
      socket.emplace(context.get(), descriptors[0]);
      SSL_set_connect_state(peer.get());
    } else {
      socket.emplace(context.get(), descriptors[0], peer_host);
      SSL_set_accept_state(peer.get());
    }
    Status status = socket->flush_output();
    while (status && (SSL_do_handshake(peer.get()) != 1 || !socket->is_established())) {
      status = socket->read_available(received);
    }
    return status;
  }

  void expect_echo(const std::string& payload) {
    received.clear();
    ASSERT_TRUE(socket->write_bytes(payload));
    std::array<char, 1 << 14> buffer{};
    while (received.size() < payload.size()) {
      ASSERT_TRUE(socket->flush_output());
      const int size = SSL_read(peer.get(), buffer.data(), buffer.size());
      ASSERT_GT(size, 0);
      ASSERT_EQ(SSL_write(peer.get(), buffer.data(), size), size);
      ASSERT_TRUE(socket->read_available(received));
    }
    EXPECT_EQ(received, payload);
    EXPECT_FALSE(socket->needs_flush());
  }

  std::shared_ptr<SSL_CTX> context = create_context();
  std::shared_ptr<SSL> peer{SSL_new(context.get()), SSL_free};
  std::optional<TlsSocket> socket;
  std::string received;
};

TEST_P(TlsSocketTest, TransfersSizesAroundTheRecordAndSocketLimits) {
  ASSERT_TRUE(connect_to_peer());
  for (const size_t size : {1, 16383, 16384, 16385, 3 << 20}) expect_echo(make_payload(size));
  for (int index = 0; index < 300; ++index) expect_echo("a sequence number of two bytes");
}

TEST_P(TlsSocketTest, FollowsKeyUpdatesAndRemovesPadding) {
  ASSERT_TRUE(connect_to_peer());
  SSL_set_block_padding(peer.get(), 512);
  for (const int update_type : {SSL_KEY_UPDATE_REQUESTED, SSL_KEY_UPDATE_NOT_REQUESTED, SSL_KEY_UPDATE_REQUESTED}) {
    ASSERT_EQ(SSL_key_update(peer.get(), update_type), 1);
    expect_echo(make_payload(1));
    expect_echo(make_payload(1000));
  }
}

TEST_P(TlsSocketTest, ReportsTheEndOfTheConnection) {
  ASSERT_TRUE(connect_to_peer());
  expect_echo("last");
  peer.reset();
  EXPECT_EQ(socket->read_available(received).error().code, ErrorCode::kConnectionClosed);
  EXPECT_EQ(socket->write_bytes("more").error().code, ErrorCode::kConnectionClosed);
}

TEST_P(TlsSocketTest, DeliversDataThatArrivesWithCloseNotify) {
  ASSERT_TRUE(connect_to_peer());
  ASSERT_EQ(SSL_write(peer.get(), "last", 4), 4);
  SSL_shutdown(peer.get());
  ASSERT_TRUE(socket->read_available(received));
  EXPECT_EQ(received, "last");
  pollfd entry{socket->get_descriptor(), POLLIN, 0};
  EXPECT_EQ(poll(&entry, 1, 0), 1);
  EXPECT_EQ(socket->read_available(received).error().code, ErrorCode::kConnectionClosed);
}

TEST_P(TlsSocketTest, SendsCloseNotifyButNotFromAForkedChild) {
  ASSERT_TRUE(connect_to_peer());
  if (const pid_t child = fork(); child == 0) {
    socket.reset();
    _exit(0);
  } else {
    waitpid(child, nullptr, 0);
  }
  expect_echo("after the fork");
  socket.reset();
  char byte = 0;
  EXPECT_EQ(SSL_get_error(peer.get(), SSL_read(peer.get(), &byte, 1)), SSL_ERROR_ZERO_RETURN);
}

TEST_P(TlsSocketTest, SendsAnAlertForAnAlteredRecord) {
  ASSERT_TRUE(connect_to_peer());
  expect_echo("first");
  const std::string record = std::string("\x17\x03\x03\0\x20", 5) + std::string(0x20, 'x');
  ASSERT_EQ(write(SSL_get_fd(peer.get()), record.data(), record.size()), record.size());
  EXPECT_EQ(socket->read_available(received).error().code, ErrorCode::kTlsError);
  socket.reset();
  char byte = 0;
  ERR_clear_error();
  EXPECT_LE(SSL_read(peer.get(), &byte, 1), 0);
  EXPECT_EQ(ERR_GET_REASON(ERR_get_error()), SSL_R_SSLV3_ALERT_BAD_RECORD_MAC);
}

TEST_P(TlsSocketTest, HasTheChannelBindingOfItsPeer) {
  ASSERT_TRUE(connect_to_peer());
  const std::string label = "EXPORTER-Channel-Binding";
  std::string expected(32, '\0');
  SSL_export_keying_material(peer.get(), reinterpret_cast<unsigned char*>(expected.data()), expected.size(),
                             label.data(), label.size(), nullptr, 0, 1);
  EXPECT_EQ(socket->get_channel_binding(), expected);
}

INSTANTIATE_TEST_SUITE_P(BothRoles, TlsSocketTest, testing::Bool());

using TlsServerTest = TlsSocketTest;

TEST_P(TlsServerTest, HonorsMaxFragmentLength) {
  SSL_set_tlsext_max_fragment_length(peer.get(), TLSEXT_max_fragment_length_512);
  ASSERT_TRUE(connect_to_peer());
  expect_echo(make_payload(5000));
}

INSTANTIATE_TEST_SUITE_P(Server, TlsServerTest, testing::Values(true));

using TlsClientTest = TlsSocketTest;

TEST_P(TlsClientTest, RefusesTheCertificateOfAnotherHost) {
  EXPECT_THAT(connect_to_peer("other").error().message, HasSubstr("hostname mismatch"));
  EXPECT_FALSE(socket->is_established());
}

INSTANTIATE_TEST_SUITE_P(Client, TlsClientTest, testing::Values(false));

constexpr TlsRecordLayer::Secret kFirstSecret{1};
constexpr TlsRecordLayer::Secret kSecondSecret{2};

TEST(TlsRecordLayerTest, UpdatesItsKeyAtTheLimitAndReassemblesRecords) {
  TlsRecordLayer writer(kFirstSecret, kSecondSecret, TlsRecordLayer::kMaxContentBytes, /*records_per_key=*/2);
  TlsRecordLayer reader(kSecondSecret, kFirstSecret);
  std::string ciphertext;
  for (const char* text : {"a", "b", "c", "d", "e"}) writer.encrypt_bytes(text, ciphertext);
  constexpr size_t kOverheadBytes = 22;
  constexpr size_t kKeyUpdateBytes = 5;
  EXPECT_EQ(ciphertext.size(), 5 * (1 + kOverheadBytes) + 2 * (kKeyUpdateBytes + kOverheadBytes));
  std::string plaintext;
  for (const char& byte : ciphertext) ASSERT_TRUE(reader.decrypt_bytes({&byte, 1}, plaintext));
  EXPECT_EQ(plaintext, "abcde");
}

TEST(TlsRecordLayerTest, ReleasesNothingOfAnAlteredRecord) {
  std::string ciphertext;
  TlsRecordLayer(kFirstSecret, kSecondSecret).encrypt_bytes("secret", ciphertext);
  for (size_t bit_index = 0; bit_index < 8 * ciphertext.size(); ++bit_index) {
    std::string altered = ciphertext + std::string(1 << 15, '\0');
    altered[bit_index / 8] = static_cast<char>(altered[bit_index / 8] ^ (1 << bit_index % 8));
    std::string plaintext;
    EXPECT_FALSE(TlsRecordLayer(kSecondSecret, kFirstSecret).decrypt_bytes(altered, plaintext)) << bit_index;
    EXPECT_EQ(plaintext, "");
  }
}

TEST(TlsRecordLayerTest, RefusesAReplayedRecord) {
  std::string ciphertext;
  TlsRecordLayer(kFirstSecret, kSecondSecret).encrypt_bytes("once", ciphertext);
  std::string plaintext;
  EXPECT_FALSE(TlsRecordLayer(kSecondSecret, kFirstSecret).decrypt_bytes(ciphertext + ciphertext, plaintext));
  EXPECT_EQ(plaintext, "once");
}

}  // namespace
}  // namespace clustermap::net
