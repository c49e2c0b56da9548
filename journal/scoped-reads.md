# Scoped reads are filtered below the routes

Status: current. [Credentials](../docs/security.md#scoped-reads) has the rules.

## Problem

A token's scope limited only its writes. It read every tenant's clients through about 30 routes of the module, the epochs, the audit
trail and the sessions, and any client that it granted could subscribe to the access section.

## Options

| Option | Result |
| --- | --- |
| A filter in each route | Not built. Every new route would leak until someone remembered it |
| A filter of the JSON responses in the gateway | Not built. A page's cursor is the name of the next record, and a page could be empty |
| **A view of the records, `map::ReadScope`, below the module's routes and the history** | Chosen. A kind of the access section that it does not know is hidden, and a route of the gateway that is not listed is forbidden |

A test reads every route of the OpenAPI document with three such tokens, and looks for another tenant's names, also in hexadecimal.

## Details that changed the design

- With pools in the scope, a record's value decides whether it is visible, and a deletion has no value. Such a watch therefore reads the
  previous values from the replica, and a prefix alone keeps the path that needs no read.
- Dropping other tenants' attachments from a shared namespace would make an exclusive one look free. They remain, without their names.
- `client.set_keys` on an operator's client would have given the token a key with the access section, so it is forbidden there.
