#include "net/tls_context.h"

#include <gtest/gtest.h>
#include <openssl/pem.h>
#include <openssl/ssl.h>
#include <sys/resource.h>

namespace clustermap::net {
namespace {

using CertificatePtr = std::unique_ptr<X509, decltype(&X509_free)>;

CertificatePtr write_new_authority(const std::filesystem::path& file) {
  const std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)> key(EVP_PKEY_Q_keygen(nullptr, nullptr, "ED25519"),
                                                                EVP_PKEY_free);
  CertificatePtr certificate(X509_new(), X509_free);
  X509_gmtime_adj(X509_getm_notBefore(certificate.get()), 0);
  X509_gmtime_adj(X509_getm_notAfter(certificate.get()), 3600);
  X509_set_pubkey(certificate.get(), key.get());
  X509_sign(certificate.get(), key.get(), nullptr);
  const std::unique_ptr<BIO, decltype(&BIO_free)> output(BIO_new_file(file.c_str(), "w"), BIO_free);
  EXPECT_EQ(PEM_write_bio_X509(output.get(), certificate.get()), 1);
  return certificate;
}

TEST(TlsContext, ReloadsTheAuthoritiesWithoutAFreeDescriptor) {
  const auto ca_file = std::filesystem::path(testing::TempDir()) / (std::to_string(getpid()) + "-ca.pem");
  write_new_authority(ca_file);
  TlsContext context({.ca_file = ca_file}, TlsContext::Mode::kVerifyPeer);
  const CertificatePtr expected = write_new_authority(ca_file);

  rlimit original_limit{};
  ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &original_limit), 0);
  const int last_descriptor = dup(STDERR_FILENO);
  const rlimit limit{static_cast<rlim_t>(last_descriptor) + 1, original_limit.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &limit), 0);
  SSL_CTX* reloaded = context.get_current();
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &original_limit), 0);
  close(last_descriptor);

  const auto* authorities = X509_STORE_get0_objects(SSL_CTX_get_cert_store(reloaded));
  ASSERT_EQ(sk_X509_OBJECT_num(authorities), 1);
  EXPECT_EQ(X509_cmp(X509_OBJECT_get0_X509(sk_X509_OBJECT_value(authorities, 0)), expected.get()), 0);
  std::filesystem::remove(ca_file);
}

}  // namespace
}  // namespace clustermap::net
