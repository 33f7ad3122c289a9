# Using an application without its code

## The problem

Only the builder's own program could send an application's operations. A TypeScript user wrote the fields of the Go struct by
hand, in order. Two swapped fields still made a valid body, which the ledger then ran.

## Where arguments become bytes

These were decided by argument. Only the last was built.

| Option | Why it was left |
| --- | --- |
| The node turns JSON into bytes | It is the least code, and handles every Go type. But the user would sign whatever one node sent back, with any recipient and any amount |
| The builder writes a schema, in protobuf or JSON Schema | The builder writes everything twice, and the two drift apart. Neither language says how Harbor encodes a value |
| Generate a TypeScript client for each application | It gives types at compile time, but nothing to plain `harbor` or the explorer |
| **Derive a description by reflection, and encode in the client** | Chosen |

The description has one small set of kinds, which covers both the JSON and the encoding. There are now three encoders: the
codec, and one from descriptions in each language. A file of vectors, made from a real Go type, holds them together.

## Trusting a description

A description is a node's word too. A false one cannot invent a recipient, but it can swap an item's number and its price.

Its hash could have gone into a ledger's terms, where it would be proven. But then marking one field as optional, or adding a
query, would need a vote of the validators, and ledgers that run today would have none. So clients first asked until two nodes gave
the same text. Two that lied together still succeeded, and [validators now sign it](bugs/false-description.md). A program
that holds the application uses its own code, and a web page can ship the description.

Queries are worse off: a proof is checked by running the query's code. Plain `harbor` gives the node's answer and says so.

## Missing fields

Go reads a missing field as zero, so `bid {"lot": "vase"}` was a bid of nothing that cost a fee. A field is now required unless
its tag has `omitempty` or `omitzero`, or it is a pointer. The built-in types already followed that rule, but for one field.
Nodes do not enforce it on queries, since released clients leave fields out.

## Types with a JSON of their own

Reflection cannot see what an `UnmarshalText` does. The description gives what such a type is made of, so an enum is its number
to a client without the code. An item's attributes would then have been a sorted list in TypeScript and an object on the command
line. So a list of pairs that marshals as an object is described as a map.
