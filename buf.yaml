version: v2
modules:
  - path: proto
lint:
  use: [STANDARD]
  # Submit, Watch and Pipeline are three ways to hold one conversation, so they share messages.
  except:
    - RPC_REQUEST_RESPONSE_UNIQUE
    - RPC_REQUEST_STANDARD_NAME
    - RPC_RESPONSE_STANDARD_NAME
breaking:
  use: [WIRE_JSON]
