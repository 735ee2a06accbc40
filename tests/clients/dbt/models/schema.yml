models:
  - name: as_view
    description: What's on its way
  - name: as_table
    config: {contract: {enforced: true}}
    columns:
      - {name: id, data_type: integer, description: Its number, constraints: [{type: primary_key}], data_tests: [unique]}
      - {name: status, data_type: text}
