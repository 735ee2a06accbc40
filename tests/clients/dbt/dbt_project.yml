name: depot
profile: depot
models:
  +persist_docs: {relation: true, columns: true}
