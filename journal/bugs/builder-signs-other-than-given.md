# A builder's program still dropped part of its arguments, or signed zeros for what was missing

**Found by.** An independent tester (a model), in the area of the clients, while testing [the last such fix](encoded-form-signs-defaults.md).

**How it showed.** Nine texts that plain `harbor` refuses were signed. A type with only a `MarshalJSON` lacked a required field. An array of three was given four items, or two.
A type that reads through a map was given `cuont`. And of `Price` and `price`, the last won.

**Cause.** The check skipped every custom type, also one that package json reads itself. The probe for unread fields looked at no list's items, and took any refusal of a stand-in for proof that the field
is read. It also wrote the text anew in order of name, which alone could change the body, and then every field seemed to matter.

**Fix.** Only a value that a type's own code can receive escapes the plain checks. That also covers a struct whose embedded fields the description cannot lift, which had the same fault.
The probe now changes one piece of the text as it was given:

- A field is read if its value changes the body, or if its name is treated unlike an invented one. Of two names that differ in their capitals, a refusal proves nothing.
- An item is read if some stand-in changes the body or is refused.
- A list is too short for an array if the code heeds one more item, but none far beyond.

Two simpler rules were dropped. Trying only stand-ins of the value's own sort refuses `"sell"`, in code that asks only whether the side is `"buy"`. Refusing a text whose body changes when it is written anew refuses a `json.RawMessage`.

**Test.** `TestWhatATypesOwnCodeWouldDropOrPadIsRefused`.

**Cost.** The builder's code runs up to 17 times for a field. Code that pads a short list on purpose now needs the whole array.

**What remains.** A field that an `UnmarshalJSON` does not get, or gets as `null`, has the value that this code gives it. Nothing outside can tell a default of zero from an oversight.
A text with a wrapper runs none of the builder's code, so its strings are the underlying values, as in plain `harbor`.
