# What is signed on a builder's ledger means what the user said

Two bugs let a user sign something other than what they typed. Both came from trusting that two pieces of code read one value alike.

## A builder's decoder padded an array

**The problem.** `[40, 35]` for an array of three shares was signed as 40, 35 and 0. Package json does that without a word, inside the builder's `UnmarshalJSON`.
Release 0.3.0 probed that code from outside: it changed one piece of the text at a time, up to 17 runs for a field, to see what was read.
[The last entry about it](bugs/builder-pads-array-under-a-rule.md) shows why no probe can be complete.

| Option | Result |
| --- | --- |
| A better probe | Two were tried for 0.3.0. Each refused sound lists |
| Refuse an `UnmarshalJSON` only on types that hold an array | Not sound. The test's `flatSplit` held three numbers and no array, and read through one |
| Refuse it on every struct, array and slice | Not sound alone. A `uint32` can read `[40, 35]` into an array too, and pack it |
| Refuse it on every type | Breaks a number that is written in dollars and held in cents, which harms nobody |
| **Refuse it on structs, arrays and slices, and give the others no list or object** | Chosen |

The second half is what makes it sound: a list reaches package json only after the description has counted its items. The first half tells the builder
in their first test, where the second would tell their users. A list of name and value pairs stays allowed, since it is described and checked as a map. So does `json.RawMessage`, which keeps its text.

**A wrong turn.** The first version found the types through the description. Deriving that calls a builder's `MarshalJSON`, which a node does only in a child process because it may never return.
The check now uses reflection alone.

**Count.** The probe went: 151 lines, and 334 of tests. The two rules take about 40, and their tests 115.

**Not covered.** A query's request may still have any decoder, since `time.Time` is one and nothing is signed. An `UnmarshalText` may parse its string as it likes.

## A built-in command wrote another application's bytes

**The problem.** A transaction names an operation's kind, and its body has no field names. On a ledger whose `sell` takes `{Price, Item}`, `harbor item sell --item 7 --price 500` offered item 500 at 7, and reported success.

| Option | Result |
| --- | --- |
| Sign a hash of the form, for the node to compare | The only cure that also covers Go programs and raw bytes. It changes the transaction's format and lengthens each payment |
| Reserve the built-in names | Stops ledgers that already use them, and takes words such as `buy` from every builder |
| Write the arguments by field name, in the ledger's order | Signs something that the command never meant if the builder's `sell` has a third field |
| Compare with the signed description on every call | Asks all 150 nodes for each payment, and fails for an exchange that reaches only its own follower |
| **Compare, with as much proof as the case needs** | Chosen |

The name of a ledger's application is proven, and kept in the profile. If it is a built-in one, one node's description confirms it, in a call that runs beside the one for the fee.
Any other ledger needs the description that over a third of the power has signed, unless the program holds the application's code.
The first version failed without those signatures. An independent tester (a model) showed that this stopped every payment on the example auction through a follower or haproxy, so one node's description now serves there.
Fields must agree in name, order and type. Limits and trailing added fields may differ, since those lead to a refusal and never to a misreading.

A vault can ask nobody. Its output says `unchecked`, and `harbor tx send` checks it. In TypeScript the transaction carries the same mark to `send`.

**Not covered.** Where one node's word is taken, a liar can let a user's mistake through, as 0.3.0 always did.
 `Operation.With` in a Go program is not checked.
Nor are TypeScript bytes that were signed offline and stored without their mark.

## The rules as they stand

- A field has the name in its `json` tag. It is required, unless it is a pointer or its tag says `omitempty` or `omitzero`.
  Mark in that way every field that users may leave out, such as the start of a query's first page.
- A missing or unknown field, a value of the wrong type and one over its `max` are refused before anything is signed, with a
  message that names the field. Your `Check` runs on the node.
- Clients know how to write the addresses, times, durations, percentages and hashes of package `chain`.
- A list of name and value pairs whose `MarshalJSON` writes an object is described as a map, in order of name.
  An item's attributes are one.

| Your argument's type has | Users without your code write |
| --- | --- |
| An `UnmarshalText` | The underlying value |
| An `UnmarshalText`, and is a slice of bytes | The underlying value in a wrapper, as in `{"encoded": "q80="}` |
| An `UnmarshalJSON`, and is a number, a string or a boolean | The same wrapper, as in `{"encoded": 1250}`. Without it, `12` could be dollars to one program and cents to another |
| An `UnmarshalJSON`, and is a struct, an array or a slice | Nothing: nodes and `apptest` refuse the application. Only `json.RawMessage` and lists of name and value pairs are allowed |

The last rule exists because Go's JSON package fits any list to an array. It would read `[40, 35]` as the three shares 40, 35 and 0, and the
user would sign that. For the same reason, the `UnmarshalJSON` of a number or a string is never given a list or an object. Put rules about a whole struct in its
`Check` method. For a field with a default, use a pointer, and apply the default in the handler.

`harbor` takes wrappers too. If an operation's JSON has one anywhere, none of your code reads that JSON, and every value in it must be the underlying one.

If your `sell` takes other arguments, `harbor item sell` refuses to sign, and tells the user to use `harbor tx call`. TypeScript's `items.sell` is refused in the same way.
Both check against the description that validators have signed. If the user's profile reaches too few of them, as behind a proxy, they take one node's description.
A command that signs offline cannot check. It marks its output `unchecked`, and `harbor tx send` checks that file before it sends it.
