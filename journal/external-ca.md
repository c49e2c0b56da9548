# Certificates from the operator's CA

Status: current.

| Option | Verdict |
| --- | --- |
| The operator hands over an intermediate CA's key | Most policies forbid it, and libraries of 0.5 accept only a root as an anchor |
| The operator's CA signs a link to the cluster's CA | Keeps membership narrow, but also needs a CA certificate to be issued |
| A second certificate for HTTPS only | Leaves subscribers on the private CA |
| **Each node gets a signing request** | Chosen. One stored fact, `has_external_ca`, turns every issuing command into a request |

At first, any certificate of that root with a member's common name was a member. [Endorsements](any-certificate-of-the-root-was-a-member.md) end that.

A load balancer's name is in every member's certificate. The reload's guard against a certificate for another host accepted any common
name, so it would have passed always. It now compares the previous certificate's first name.
