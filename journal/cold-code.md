# Cold code
